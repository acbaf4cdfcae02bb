# What delays or refuses a join with new addresses

## A slow registry

The root asks every registry whether it can confirm changes, and refused new address space if any needed over 3 s. With 30,000 members, that refused
180 of 988 simultaneous joins while nothing was down.

| Option | Assessment |
|---|---|
| A longer timeout | Each join during a real outage would wait that long, and a command with a shorter timeout would exit 3 instead of giving the cause. |
| Refuse only if connections have closed | A paused or cut-off registry keeps its connections. |
| Wait while the silent registry shows signs of life | **Built.** |

A child's replicas ask their parent for a lease every 3 s, whether or not they have a leader, a fast disk or confirmed changes. A silent child with two such
replicas in the last 5 s is slow, and the request waits for up to 15 s. Each level applies that rule to its own children, and sends one negative
reply upwards. Its check continues, so the positive reply follows as soon as the registry returns. The negative reply is a `ReachabilityReply` for round 0,
which release 0.4.0 ignores, so it needs no version.

The rule never refuses earlier than before. A dead registry is refused after 3 to 5 s, and one that runs but never answers after 15 s. A request that also
takes addresses from a child still has 3 s, because the answers about their use expire. The rule has not run with 30,000 members.

## Paused routers

I expected the levels to wait one after the other for their paused routers. They do not: a grant goes down at once, and a lease runs from the router's last
renewal. The levels did add up in `lab join`, whose `prefix add` at each level waited for that level's settlement.

| Time of `lab join` in each run, with shape 2x2x3 on a busy machine | Before | After |
|---|---|---|
| Four routers at all levels pause before the join | 15.1 s | 15.6 s, 15.6 s, 15.5 s |
| A distant member router pauses before it, and the region's border 10 s later | 24.7 s | 14.1 s, 13.7 s, 14.2 s |

For addresses that are new to the federation, the lower steps now wait only until they are saved. The root's quarantine still keeps them out of every grant.
`prefix add` itself keeps waiting for the settlement, because a member whose router already runs would lose packets at a border with an old state.

That took the second lease out of the command, but not out of the join. The new router was ready after 18.5 s in the first case, because it started only after
the quarantine and then waited 3 s. In the second case it was ready after 24.3 s, because its first seed waited for the paused border.

## All levels wait at the same time

| Option | Assessment |
|---|---|
| `lab join` adds the member without prefixes first | It helps only the lab, and a refused join leaves a member behind. |
| Make quarantined addresses `assignable` | A child would miss a withdrawal that is followed by an addition, and would take the addresses for another alliance's. |
| A grant lists them as `pending` | **Built**, from version 5. |

A child accepts a prefix in its pending addresses, and its participant has them as pending too, as in a local quarantine. Ownership and rights to send derive only from
`ranges`, so nothing is used before the root's quarantine ends. Only addresses without a previous owner are offered, and only while they are enforced. Others may still be in use,
or need the child's choice of a stage. Three rules had to follow:

- A withdrawal above asks for pending members too, and reserves pending addresses.
- An alliance that detaches meanwhile starts a quarantine of its own.
- The grant that ends the quarantine of a waiting participant skips the `GrantPacer`.

`bench.scale.joins` times the first delivered packet. It pauses a distant member router, and a border at each level above the new member. Each cell is one run.

| Pauses | 12 members, busy machine | 3,000 members, 20 CPUs | The commands exit |
|---|---|---|---|
| At once | 15.2 s | 15.4 s | 15.1 s, 15.4 s |
| 5 s apart | 13.2 s | 15.0 s | 25.2 s, 24.8 s |

`DelegationTest.NewBlockIsAssignableOnlyOnceSettledInEveryAlliance` expected the refusal. It now expects that nobody owns the block until then, and
`PendingGrantBeforeActivationTest` keeps the refusal for version 4.

## 1,000 joins at once

Each published state costs about 1 ms at every router of the alliance, and a join makes about four in its region. A leader with several requests in progress
therefore publishes at most once per 25 ms for each further request, up to 400 ms. One client's consecutive commands never wait, which is why a token bucket was rejected
[before](grant-batches.md). A confirmed revision is published at once, because confirmations and first grants rely on that.

| Other changes | Reason |
|---|---|
| An administrator may have 2,048 connections, and not 512 | All 1,000 commands at the root use one key. The 513th reset the oldest, which then repeated its handshake. |
| A follower evaluates a receipt only when its ledger has changed | Formatting the cause of each wait at each poll took 14 to 25% of the followers' time. |

**The gain of each change alone is not measured.** The runs on one machine were void: one driver process could not start the commands fast enough, and two runs overlapped.
[On separate hosts](separate-hosts.md), the root's replicas are the bottleneck. They need about 5 ms per join, of which the TLS handshake takes a quarter to a third, and applying and digesting the revision about as much.

## The root's time per join

A `prefix add` made three calls to the registry: two reads and the change. Each opened a connection to all three replicas, and the handshakes took 29 to 35% of a root replica's CPU time.

| Change | Effect |
|---|---|
| Calls that follow each other within 1 s share their connections. A late reply to an earlier read is discarded. | One handshake per command and replica, and 14% of the leader's time. **Alone, it did not shorten the joins:** 28.3 and 28.9 s, beside a host with 58% steal time. |
| The intersection with a single range builds no list, and a request without a transfer skips the transfer's rules. | Intersections had taken 17% of the leader's time. Not profiled again. |
| Rejected: the first read as the probe of the change | It saves one call of three, and only for some commands. |

`bench.scale.joins --lab` makes 23 joins on each of 45 hosts with 10,000 members, without priority and without other traffic. Its first packets go to a member on the same host.
Cells have the seconds for half, 90% and all. In three runs a slow host missed the start, which leaves 1,012 joins.

| Hosts | Build | Saved at the root | First packet delivered |
|---|---|---|---|
| Without a slow one | Both changes | 8.4, 14.0, 15.5 | 12.0, 17.6, 18.5 |
| With one that starts its nodes in twice the time | Both | 8.9, 16.6, 17.6 | 21.1, 34.0, **35.7** |
| The same | Neither | 15.4, 23.6, 25.9 | 26.3, 28.9, **30.3** |
| The same | Both | 9.7, 16.1, 19.4 | 21.5, 21.7, **25.7** |
| That host replaced | Both | 7.4, 13.2, 13.7 | 12.2, 17.3, 19.7 |
| The same | Both | 13.2, 20.3, 21.1 | 19.1, 25.4, **26.0** |

**The goal of 20 s holds in two of five runs.** The root saves its joins about a quarter sooner, by one run of the old build. In the runs whose CPU time was recorded, its leader got a third of a core, because the 250 routers on its host each install
about 35 revisions meanwhile. With the slow host, the first packets came 12 s after the saves, presumably because the quarantine waits for that host's routers.

The leader's remaining time, before the second change: applying a revision 29%, two fifths of that in `update_unfinished_requests`; digesting it 15%; the handshake 14%; the two reads 9%; and the routers' updates 8%.

## What remains

- A command at a lower level still exits only after a second lease if a router pauses during the root's wait. Its member's traffic does not wait for that.
- The `GrantPacer` can delay the first grant by 3 s at each level. A stream of new blocks, together with a router that pauses just before its grant, could thus exceed 20 s. That was not run.
- The root digests every revision, also those that it never publishes, and each revision and each read visits all quarantines and unfinished requests.
- A waiting command asks both followers every 400 ms whether they lead.
