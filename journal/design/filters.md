# Filters that move to the source

## The problem

Carriers stop a flood with a blackhole route at their upstream. Tags hide the destination from that upstream: with such a route, 0 of 10,000 native packets and 10,000 of
10,000 tagged ones reached the victim. A filter at the victim's router does not relieve its link.

## Options

| Option | Verdict |
|---|---|
| Store filters in the registries | Every one of 3,000 routers would hold every filter, and an attack would need the registries of three levels. |
| Route the filter to the packet's source address | The borders on the way would drop nothing, so a source that ignores it would still reach the victim. One message per source address is also unbounded. |
| Send the rule to the router from which a dropped packet came | Built. A router has at most a few hundred peers, and the drop moves as far as routers cooperate. |

A router that drops at the source hides the flood from all later ones, so packets cannot renew the rule.

| Renewal | Verdict |
|---|---|
| Each hop holds the rule for the filter's whole duration | A lost withdrawal, or a restart of one border, would leave it for up to a week. |
| Each hop asks the next for a lease | Leases would add up, or shrink, along five hops. |
| The owner renews every second, and each hop passes that on at once | Built. All leases end together, 3 s after the owner's last renewal. |

A subscriber answers the first copy of each renewal with its count of drops. That keeps the subscription, prunes redundant ones to a tree, and tells the victim when the flood
has ended. None of the rejected options was built.

## Ownership

Above its region, a member's covering prefix cannot be told from a member nested in it. A rule therefore has one range that its requester owns completely, and each router
checks that for its previous participant, on arrival and after each new state. A rule is its own identifier, so one member cannot withdraw another's by guessing a number.

Settlement does not wait for rules, as it does for offers. The first router that learns of the loss of an address withdraws the rule, three times within 200 ms. Only if all
copies are lost can the next owner's packets be dropped, for at most 3 s.

## What failed

- The first stage skipped packets with the flag *returned*, because a border had seen them before. The sender sets that flag, so it could pass the victim's own router.
  It also asked the rules for a verdict first, which would have let a direct peer's packets through, because their sender is resolved later. Every tagged packet that
  matches is now dropped, whatever else is wrong with it. Only a packet from the inside needs a verdict, since native traffic must pass.
- A simulation of relays cut every border off from one side. Such borders are all unready and relay nothing, so the test failed for a reason of its own.

## Figures

With 499 sources of 10 packets per second each (`python3 -m bench.scale.signals --shape 5x4x25`, on 12 shared CPUs):

| | First run | Second run |
|---|---|---|
| `filter add` | 53 ms | 25 ms |
| Until a source's router drops, within 0.1 s: median, 90%, last | 0.23, 0.31, 0.38 s | 0.22, 0.27, 0.37 s |
| Packets delivered later than 0.1 s after the command's start | 0 | 0 |
| Signals per second from a border: median, most | 9, 15 | 9, 15 |
| From the start of `filter remove` until every source is delivered | 0.16 s | 0.22 s |

A rule advances by one hop with each packet, so these delays are mostly the sources' packet interval. With 3,000 members on 60 hosts, the last of 2,999 sources dropped its packets after 0.51 s, in one run.

Without rules, a worker tests one pointer for each group of 64 frames, and one flag for each poll. A build without the per-group hooks of filters, direct peers and sampling was no
faster: in 7 alternating rounds on an idle machine, the ordinary build had 1.13 times its rate (0.88 to 1.27). That spread hides any cost of a few percent. The comparison
was started for the ingress and for a border, and only one of them ended within its time limit; the output did not say which.

Rules that match no packet cost this, by the method of the [flow export](flow-export.md#figures). Cells are the median rate relative to that without rules, and its quartiles.

| Role | 1 rule | 8,192 rules |
|---|---|---|
| Ingress | 0.99 (0.92 to 1.05) | 0.72 (0.67 to 0.76) |
| Border | 0.97 (0.91 to 1.11) | 0.75 (0.69 to 0.84) |
| Egress | 0.95 (0.91 to 0.97) | 0.68 (0.66 to 0.71) |

## Limits

- A member can give each of its region's borders other rules. With more than 32 borders, or with 32 members, and with a helper that sends matching packets, it can fill its
  region's quota at the parent. Other members' rules then stop at their region's borders, which still protects their links.
- Counts of drops are lost with a report, and a sender can misreport them.
- `explain` takes no ports, and does not show filters. `trace` does.
