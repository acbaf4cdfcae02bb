# Direct peering

## The problem

Two networks with an exchange link sent 20 MB to each other. Before they joined, all of it crossed the exchange. Afterwards all of
it crossed paid transit, because they were in different regions, as 98% of the pairs of 3,000 members are. Carriers receive about
half of their traffic by peering, so this was the first reason not to join.

Peering does not lift the bound of the top tier. With every member's 32 best peers, it removes 1% of that tier's load for uniform
traffic, 10 to 23% for gravity models, and about 42% if each member has a Zipf ranking of its own (calculated from the 3,000
networks with the most prefixes).

## The invariant

A router accepts directly only what every border on the path would have accepted within the last 3 s, under a lease that still
runs. `docs/peering.md` has the rules. Let a removal be confirmed at t. The challenge precedes each border's check, so an offer ends
at most 3 s after it. A border checks only while its lease lasts 3.1 s more, and no lease on the old revision outlasts t + 15 s. No
wall clock is involved. A Spin model of one border and one peer had no violation in 111,150 states, and one for each omitted rule:
the delay of the settlement, the delay after a start, the bound by the lease, and the challenge.

| Rejected | Why |
|---|---|
| Offers that are checked like a packet's source | A further sender would attract the owner's traffic. An offer would also outlive the quarantine, which lasts under 0.1 s. |
| Digests in place of ranges | Each top-level border would cache the ranges of up to 3,000 members. |
| Registries sign or lease the facts | A signature is not fresh. A router would need leases from up to 65 foreign alliances, whose settlements must wait for it. |
| An exchange point as an alliance | Its registry is a second authority over addresses, and needs the same lease to learn of a removal. |

## Decisions in the code

**A direct peer is an `Owner` that owns nothing.** The first plan gave its routers the owner index of the edge, and dropped foreign
sources in an extra stage. Any code that trusts `Peer::owner` would then trust the peer as a border. The signal router does, so a
peer could have sent offers for any address over the direct link. Now the rules refuse everything from a direct peer. One stage
(`resolve_direct_senders`) lends it the edge's rights for its offered sources, and another (`select_direct_routes`) redirects first
transmissions. A resend asks the rules again, and so takes the hierarchy without a line of code. A router without peers pays two
branches and one comparison for each group of 64 frames.

**No header flag, and no third `Side`.** The top bit of the sender's identifier marks a direct peer. Many places index the states by
`Peer::side`, and each of them would have needed a special case.

**The offered sets are labels of the same lookup**, but no part of `AddressClass`. The gateway's decision matrix has a limit on
distinct classes, which 64 peers would exceed.

**A deadline is an atomic of its offer.** Renewals publish no table. A new offer has a new atomic, so it cannot extend the old key.
`StreamIndex` skips the check of a known header, so it forgets its records at the earliest deadline of their senders.

**Each pair of routers has its own exchange key.** With one key for all peers, removing and adding an entry within 1.5 s would
erase the replay windows and keep the key.

**A direct path behaves like one inside a region.** The plan was to leave a path for 10 s after a timeout or 0.4% loss, doubling to 5 minutes. One
stall of a host would then move all traffic to transit. The first version used the weight that moves flows between borders, and left the path under a rate
limit. That was [wrong for a full path](#a-full-path). Now a lost packet takes the hierarchy, and the next one goes direct again, with three exceptions:

| Condition | Packets | Why |
|---|---|---|
| A lasting overload of the link | The excess takes the hierarchy. | It has capacity of its own. |
| The same, while the peer's worker is over 75% busy | The excess is dropped. | The hierarchy ends at the same worker, and would displace direct traffic. |
| Over 15% loss for a second, which no rate limit controls | All take the hierarchy. | Resends would delay many of them. |

**A border lowers the revision in its acknowledgement**, so the leader's rule of settlement is unchanged. The later acknowledgement has
the flag `is_delayed`, because the leader would otherwise take it as the answer to an update that is still in transfer.

**A signal has its time of arrival.** A control thread that pauses after reading its clock would otherwise check a fresh offer
against a lease that has ended.

**Requests are not authenticated.** Any member can name a peer's router in one. The answer goes to the configured address, and
requests from the peer's offered addresses have a token bucket of their own. A flood can thus delay only the first offer, and only
if it hits both ends. Members of one region can together exhaust its rate of offers at the next border, which moves traffic to the
hierarchy and loses none.

## What the guide got wrong

It put `outside` on the first upstream's link. That link's failure stopped all member traffic while BGP moved the rest, and no
exchange route led to that address, even inside a region. It now uses a loopback address of the member's own prefix.

`bird.conf` first got active discard routes. Behind a DPDK router they replaced a lost interior route, and two tests of its detection
failed. They belong to the router that originates the prefix, which in `bird-multihomed.conf` is the gateway.

## Measurements

In `tests/carrier/test_first_member.py`, with BIRD and 3,200 packets/s of 1,300 bytes, the exchange has 0.04% of the bytes of the three outer
links before the peering, and 99.89% afterwards. The rest is BGP, BFD, leases and offers.

Each of 18 omissions fails a test: the border's checks of ownership, embedding addresses, the version and its lease; the delay of the
settlement for a withdrawal, a transfer, a restart and a report through witnesses; the challenge's time, the signature and the identical
renewal; the deadline when sending, when receiving and in `StreamIndex`; the new key; the overlap; the offered source; the enforced stage.

With all replicas killed, over 99% of the packets stayed direct for 60 s. The offer fuzzer ran 1.2 million inputs without a finding, with sanitizers in the offers' code and in `RangeSet`.

### A full path

Two labs with one border per region ran alternately on 12 shared CPUs of a busy machine: two members of one region, and two direct peers
of neighbouring regions. Each run sends one way for 3 s. The DPDK peers got a memif link by hand, because `lab peer` connects them by sockets.
Cells are delivered Mpps, as region / peers.

| Offered | Leaving the path under a limit (first version) | Queueing as in a region (prototype) |
|---|---|---|
| Sockets, 1 Mpps | 0.83 / 1.00, 0.98 / **0.53**, 0.95 / 1.00 | 1.00 / 1.00 three times |
| Sockets, 2 Mpps, on 8 CPUs | 1.19 / 0.72, 2.00 / 1.18, 1.87 / 1.43 | 1.06 / 0.58, 1.03 / 0.63, 0.90 / 0.43, 1.07 / 0.76, with a load average near 190 |
| DPDK, 3 Mpps | 2.05 / 1.88, 2.58 / 1.55, 2.42 / 2.32 | 2.96 / 2.70, 2.55 / 2.51, 2.26 / 2.20 |

The two columns ran minutes apart, and the machine was idler for the first and the last row of the second. Without a limit, the workers' time per
packet is the same within the noise, about 0.5 µs on sockets. A limit or a growing queue, however, moves **all** flows to the hierarchy for seconds, even if
the limit is the receiver's CPU. On DPDK, 52 to 78% of the packets then passed the borders, and with queueing none did. A hierarchy that is slower than the
link loses packets, as in the bold run.

The prototype left the path whenever the loss ratio was above 15%. In the path simulation, twice the link's capacity then sent 33% (one router) and 90% (two) through
the borders, instead of 50%. A link overflows until its limit starts, and the ratio remembers that for seconds. Requiring a second of loss was not enough: after a
start at twice the capacity, 93% took the borders, because an unused path keeps its ratio, and its limit expires. The loss now counts only while no limit tracks the queue.

A burst of 1.5 times the capacity for 0.5 s sends 17 to 24% through the borders (first version: 42%). Those are the resends of the overflow, at 4,000 packets/s, where a
limit starts late. Of the light traffic of the next 2 s, under 5% follows (first version: 40%).

`bench/peering.py` alternates between the two kinds of receiver, for 3 s each. On sockets and an idle machine with 32 CPUs, no run sent 0.05% of its packets through the borders:

| Offered Mpps | Delivered, region / peers |
|---|---|
| 2 | 2.00 / 2.00, twice |
| 3 | 3.00 / 2.87, 2.86 / 2.57, 2.42 / 2.58, 2.52 / 2.62 |
| 4 | 2.75 / 2.65, 2.95 / 2.85 |

DPDK was not measured again.

`LossMovesFlowsToTheHierarchyUntilItEnds` tested the weight, at 10% loss. Its successors are `ModerateLossMovesOnlyTheLostPackets` and
`HeavyLossMovesFlowsToTheHierarchyUntilItEnds`.

## The rules of offers in 0.5.0

| Rule | Effect |
|---|---|
| Each border checks that the previous participant owns every offered address. | A share, a nested prefix or a transfer attracts no foreign traffic. |
| An offer ends 3 s after its request, and before the lease of any border that has checked it. | A removed peer, or one whose alliance is removed, is rejected within 3 s, and within 15 s despite any fault. |
| A border delays the [settlement](../../docs/architecture.md#settlement) of a change that takes addresses from a participant until its offers have ended. It does so for any change in its first 3.1 s. | No offer outlives the quarantine of an address. Reassigning a peering member's addresses takes up to 3.1 s longer. |
| The keys change with either member's addresses or seed. A datagram without a valid offer is not acknowledged. | The sender resends it through the hierarchy. The receiver counts it as `unknown_peer` or `unknown_seed`, although nothing is lost. |
| The receiver accepts only offered sources, and applies its own rules as if a border had sent the packet. | A peer gains no right that it lacks in the hierarchy. |
