# Checking the promises from outside

## Problem

Unit tests and the simulation share the product's code, and so its mistakes. A router's counters are
its own testimony. The promises need a witness that sees only what clients see, under load.

## Decisions

**Packets identify themselves.** A packet is a constant template plus a sequence number and its
complement. A recorder needs no table of flows, so hosts record independently, and a changed byte
shows as a template that nobody sent. Deliveries are stored as runs of at most 0.1 s. With UDP
segmentation, one Python process sent and recorded 295,000 packets/s at 0.8 cores, so no second
generator in C++ was needed. `zanmere lab load` is faster, but links the product's code.

**Partitions use Unix groups.** All nodes of a lab share one address, and a client's port is unknown
until it connects. A TCP proxy would need other registered endpoints. So each node restarts in a group
of its own, and nftables marks its connections by the socket's group.

**Power loss uses ext4's shutdown call.** `SIGKILL` keeps the page cache, so it cannot show a missing
fsync. Each replica gets a loop-mounted file system, which is shut down without flushing its journal.

**Hosts share a seed, not a channel.** Every host computes the same fault plan and executes its part.

**A record is a directory of parts.** One pickle at the end was lost to one timeout. Each fault,
membership and traffic process now writes its own file, and an exception becomes a finding.

**Each failover has to fit P2 by itself.** Rounds are 13 to 47 s apart, so a window has up to five border
failures. The first rule allowed 0.01% per failure, which let a slow failover borrow from fast ones. One
failure a minute would halve the coverage. Now a window counts its costliest failover and all other loss.

That follows the failover budget, which gives a minute's whole 0.01% to one failure. It is weaker than the
words of P2, which hold for any 60 s. So the summary also has the plain sum, the manual publishes it, and
the README stated the limit. Recovery has since made that rule [unnecessary](#checking-recovery-and-the-life-cycle).

## An audit of the checker

| Defect | Change |
|---|---|
| All loss from before a lesser border failure until 10 s after its repair was excused: up to 47 s, also if only the end reached into the window | Only the seconds around the failure are |
| That included flows that never cross the border, and non-member traffic | Only flows that enter or leave its alliance are |
| `a94c461` gave a second of two failures to one of them. It was right that the second must not be excused twice, but the order of the record's files chose the owner, and one failure's loss could be split. | Failovers that overlap are not excused |
| A member that joined during an outage was removed before its deadline: 26 of 351 joins were untested | Every third join is followed past the repair, and tested joins are counted. Following all would put every removal at the same offset from a repair. |
| A new member's flow that passed once was never checked again | A later gap of over 1 s counts |

The record of `95b9e38` on twelve machines has the same verdict under these rules, but its slowest join
took 14.3 s and not the published 3.6 s. A border without control connections does not learn of a join,
and drops that member's flows until its lease ends.

Still unchecked: a member's addresses are spoofed only from its join on, reordering is counted but has no
limit, and latency is not measured.

## The checker fails on broken builds

Each row is 300 s with seed 2 at 2,000 packets/s per member. The four ran at once on 8 shared cores, so the
P2 violations of the three broken builds are left out.

| Build | Violations on `9969af3` | On `787b2de`, after the audit |
|---|---|---|
| Unchanged | None | P2: one failover lost 39 packets against a limit of 35 |
| The tag comparison always succeeds | P1: 149,533 | P1: 159,914 |
| A router holds its lease for 150 s | P4: 2, up to 26 s after a removal | P4: 5, up to 30 s |
| `PRAGMA synchronous = OFF` | P3: 2,109. P4: 21. | P3: 1,702. P4: 22. |

Those 39 packets were a single round of each of two senders. Alone on those cores, `94909c1` had no violation.

The lease is the weakest of the three: only a removal in the first 15 s of a member's 35 s partition
exposes it, and 30 minutes have about 15 such partitions.

## Runs on idle machines

Rates are per member. No run broke P1, P3, P4 or P5. Loss in milliseconds is of all traffic, of which
P2 allows 6.

| Commit | Machines | Minutes | Rate | Lost | P2 windows | Drains with loss |
|---|---|---|---|---|---|---|
| `1816f6f` | 1 | 30 | 80,000 | 360,676 of 442 M | 398 | 0 |
| `1816f6f` | 6 | 30 | 15,000 | 43,405 of 83 M | 556 | 3 |
| `8b9be8e` | 1 | 15 | 80,000 | 171,025 of 223 M | 241 | 0 |
| `ac710b0` | 1 | 25 | 80,000 | 15,280 of 371 M | 0 | 0 |
| `533fa10` | 6 | 15 | 10,000 | 2,376 of 28 M | 120 | 1 |
| `e09a090`, `1x2x3`, 2 workers, 800 ms skew | 1 | 25 | 180,000 | 22,280 of 738 M | 0 | 0 |
| `e6742dc` | 12 | 15 | 15,000 | 2,638 of 42 M | 0 | 0 |
| `95b9e38` | 1 | 30 | 180,000 | 0.0040% of 876 M | 0 | 0 |
| `95b9e38` | 12 | 30 | 15,000 | 6,205 of 82 M | 4 | 0 |
| `787b2de` | 1 | 30 | 180,000 | 22,016 of 747 M | 0 | 0 |
| `787b2de` | 12 | 30 | 15,000 | 4,879 of 82 M | 0 | 0 |
| `787b2de` | 6 | 30 | 15,000 | 8,907 of 82 M | 120 | 0 |
| `94909c1` | 1 | 30 | 180,000 | 21,702 of 725 M | 0 | 0 |
| `94909c1` | 12 | 30 | 15,000 | 4,806 of 82 M | 0 | 0 |
| `94909c1` | 6 | 30 | 15,000 | 3,833 of 82 M | 0 | 0 |

Release 0.1.0 published the last three. Their margin is small: on twelve machines, a border that was
paused while its host stalled for 15 ms used 93% of a window's limit.

Runs of `dee1b41` and `cd47a53` were stopped unchecked when the next commit replaced them. The violations
had these causes:

- **A border that sends but does not receive** kept announcing itself ready for 300 ms, and cost 45 to
  240 ms. No test had that fault. Since `2e027a9` it withdraws when it hears nobody, and costs 2 to 4 ms.
- **An ICMP error failed a send to another peer.** Single packets of bystanders were dropped as
  `send_failed` while a member's router was down. Since `dd9583a` only the prober's socket queues errors.
- **A resumed member fills a shared link.** After a pause its router forwards its whole receive queue at
  once. On six machines each member shared a software tunnel with two borders, and bystanders lost up to
  13 ms. The tunnel's drop counter grew on exactly the two hosts of those members. Since `dee1b41` the
  backlog is paced.
- **A throttled host.** The 3-core host that also ran the clients stalled for 13 ms in every 100 ms. One
  failover beside such a stall cost 7 ms. Another, of a border on that host before the liveness changes,
  cost 11 ms with no recorded stall, and its cause was not established.
- **Slow detection under jitter** (`95b9e38`). A top-level border lost its outgoing datagrams, and its flows
  moved after 13 to 23 ms: 276 packets, against limits of 268 to 274. Those windows counted 2.7 of 3.9
  million packets, because members were down in them, while the failure hit the full rate. So the limit is
  often 4.2 ms and not 6. The next section has the experiments.
- **A stepped clock** (`787b2de`, 60 windows). The border dropped at once, but its announcement had the
  wrong timestamp, so peers found it only by its silence. It carried half of the flows and lost 281
  packets. Since `94909c1` probes use the corrected clock. Twelve steps then cost a median of 0.5 ms and
  at most 1.0, against 1.8 and 3.4.
- **The network** (`787b2de`, 60 windows). One host's incoming traffic was partly lost for 0.4 s: 3,875
  packets, also of flows that cross no border. No drop counter of a socket or tunnel grew. The sum of the
  hosts' sent minus received datagrams rose by about 3,700, and was level for the rest of the run.

## Failover designs on separate machines

A script replaced the fault plan, under the checker's load of 15,000 packets/s per member. Each of the 12
borders was paused, lost its incoming datagrams and lost its outgoing ones, 8 s apart. Each row is one run
of 36 faults and 20 million packets. The hosts' stalls varied widely between runs.

| Design | Machines | Loss per fault, median / worst | Reordered | Failovers counted |
|---|---|---|---|---|
| Move after at most 10 ms of allowance (`7be5c4d`) | 6 | 2.1 / 8.3 ms | 0.072% | 3,154 |
| | 12 | 1.8 / 7.6 ms | 0.78% | 14,128 |
| After at most 3 ms | 6 | 1.5 / 2.7 ms | 0.15% | 12,731 |
| | 12 | 1.5 / 6.8 ms | 1.0% | 35,445 |
| Hold packets (`dee1b41`) | 6 | 1.7 / 6.1 ms | 0.048% | 2,440 |
| | 12 | 1.5 / 4.3 ms | 0.044% | 2,015 |
| Hold, with equal heartbeat rates and later suspicion (`787b2de`) | 6 others | 1.4 / 3.8 ms | 0.026% | 451 |
| | 12 | 1.4 / 4.8 ms | 0.012% | 294 |

The 3.8 ms leaves out 2,094 packets that the network lost in the second after one failover, with the same
signs as above. With them it is 34 ms.

The guess that the allowance caused the worst cases was half right. A lower one does shorten the median.
But the three faults above 6.5 ms lasted only 5 to 16 ms, and hit a border that carried 83% to 93% of the
flows, probably after false failovers of its siblings. The worst case of the last design was a border that
could not receive, while two border hosts stalled for 5 to 11 ms in every 100 ms. In a window with a member
down, it would have exceeded P2.

The same script paused each member for 8, 3 and 1 s on six machines. With `7be5c4d` the other members lost
2,628 packets, up to 24 ms per pause and none after 1 s. With `dee1b41` and `787b2de` they lost none.

## Checking recovery and the life cycle

Routers now resend, so a window adds up all its loss, and a fault of a border may cost no packet at all. The plan
gained link faults and a host that stays down. A drop in the output hook fails the sender's system call, which a
real link does not, so outgoing datagrams are sent to a closed port instead.

The life cycle check is a table: for each of ten kinds of flow, who may deliver it after each step. One rule then
finds an untagged delivery, a command that returns early and a loss during a step.

| Build, at 1,000 packets/s per member | Violations |
|---|---|
| Failover by detection, 300 s | P2 in all 242 windows: 18,623 of 961,448 packets lost |
| No duplicate filter, 120 s | P1: 618 duplicates |
| A transition does not wait for the alliances below, 120 s | Life cycle: 6 |

These runs had 10,000 packets/s per member. Those on one machine shared its 32 cores at load averages of 50 to 135.

| Seed | Machines | Minutes | Lost | Finding |
|---|---|---|---|---|
| 4 | 1 | 10 | 2,178 of 18.6 million | A member whose own link lost 1% kept sending to a border with a 1 Mbit/s link. |
| 5 | 1 | 10 | 653 of 18.5 million | A border that could not send on its lower side acknowledged for 0.6 s, and dropped those packets. |
| 6 | 1 | 10 | 0 of 18.5 million | |
| 7 | 1 | 15 | 0 of 28.0 million | The longest delay was 1.09 s. |
| 8 | 6, in three sites | 9 | 0 of 16.8 million | |

Both findings needed a combination that no directed test had. Each is fixed, and is now a test in
`tests/carrier/test_multihoming.py`.

The life cycle table was wrong three times. A router passes another network's source natively during that
network's trial. A restarted router sends natively to a prefix that its cached state lacks. So does a router that
has been cut off for longer than its lease, since settlement no longer waits for it. The first exception for the
restart discarded whole seconds of deliveries, and so invented losses at their edges.

## A second audit: two routers, witnesses and the exceptions

The exception for native packets had not been reviewed. Without it, the record of seed 8 has 121 violations, from
routers that had been cut off for over 15 s and sent to a prefix that was enforced after the cut. That is a fault of
the checker. The source is genuine, and the receiver's router still decides. The only alternative is to drop all
native traffic without a lease, which would validate nothing more. But the exception was too wide: it covered link
faults, and prefixes that the router knew as enforced. It now requires that the router has missed the enforcement.

The audit found four more gaps:

- No member had two routers.
- No router was cut off from its registry alone, and nothing else failed beside the host that stays down.
- The border check skipped the first 9 s of a border's isolation.
- The checker cannot tag for the member whose seed it rotates. When the plan isolated that member, a lease that never
  expired went unnoticed. It now rotates the seed of the member with two routers.

The crash of one of two routers loses the packets in flight. Excusing them would have brought back an excused
failover, so P2 counts them. A router with a twelfth of the lab's traffic would then use a minute's whole allowance in
72 ms. Each such router therefore receives 0.8%, which is about 50 times its share among 3,000 equal members.

Each of these builds fails the check that should find it:

| Removed from the product | Seconds | Violations |
|---|---|---|
| The comparison of tags | 120 | P1: 66,158 |
| The check of a tagged packet's source | 120 | P1: 25,755 |
| The duplicate filter | 120 | P1: 1,642 |
| The pass of a resent packet through all of a member's routers | 240 | P1: 170 |
| Resending | 120 | P2, border and life cycle |
| The witnesses' attestations | 420 | P2, non-member and life cycle |
| The sync of the replica's log | 120 | P3: 338 |
| The expiry of a lease | 120 | P4, once the last gap above was closed |
| The wait for settlement | 420 | Life cycle: 90. A run of 120 s found none. |

Runs of 9 or 10 minutes at 10,000 packets/s per member found these faults of the product:

| Seed | Lost | Cause | Outcome |
|---|---|---|---|
| 11 | 1 | A packet was due for a resend just after its destination had left the trial stage, and had no route. | Fixed |
| 12 | 405 | Resent packets waited for a member's failed router, for as long as it was down. | Fences shorten that. |
| 13 | 275 | A border could not return one member's packets, and those of the others expired behind them. | Fixed |
| 13 | 4,934 | Acknowledgements used only four source ports. Blocking all four reproduced the loss. | Fixed |
| 13 | 1,534 | No fence covered a router that ran but was not ready. | Fixed |

Forty further rounds of one-way cuts, pauses, restarts and clock steps aimed at fences. Routers discarded 285,000
copies among 2.8 million packets, and delivered none twice.

Seed 13 also lost thousands of packets to a fault of the checker. Its second routers ran in the session of the
traffic generators, and the scheduler's autogroups gave them all one share of the CPU.

## The 30-minute runs of `2bc4af3`

Three sites lost 1,194 of 78 million packets, and one machine 1,463 of 77 million. At 30,000 packets/s per member, one
machine lost 150,652 of 233 million. Each run was made once. The machine with 30,000 packets/s per member was nearly
out of CPU time after three minutes, so a run at 10,000 started beside it before any result was known.

- **Duplicates in a transfer, not fixed.** The old owner delivered four packets, and the prefix moved at most 0.1 s
  later. At about that time the sender's link began to drop all incoming datagrams. The sender's copies followed the
  new rules, and the new owner's duplicate filter had not seen their stamps. No shorter run had this coincidence.
- **Loss beside a member's failed router, not fixed.** All loss in the two lighter runs was for a member with one of its
  two routers out of service. Whether each case falls into a known gap of the fences was not checked.
- **Loss under the narrow-path fault, not confirmed.** The heavy run lost 147,640 packets in six such faults, also
  on flows that cross no border. No drop counter of a router accounts for them. Without segmentation offload the Python
  recorders need one system call per packet. The checker should record its own sockets' drops.

## The 30-minute runs of `6b81523`

Three sites lost 16,421 of 84 million packets, and one machine none of 83 million. Each run was made once. Neither includes `a174c1f` or `cbfd115`.

- **One machine** had no violation.
- **Three sites broke P2 in 143 of 1,742 windows.** The failover check had 12 violations, and the others none.
  - 15,548 packets were lost in 13 s, around the end of a 35 s round. One router of a member could not send, the link of
    the other dropped an eighth of the port pairs, and a border of each region had failed.
  - 873 packets were lost in 30 s, at a steady rate. The same link dropped port pairs, and a border of its region could not receive.
  - A top-level border counted about 17,000 `overload` drops in the timeline, which lists most samples twice. The cause was not established.

Five-minute runs of `8a6fa59` came first. Three sites lost nothing, and one machine lost 72,352 packets. A member's only router
had no lease for 22 s, so it acknowledged probes and refused data. Its borders set their overload limit to almost 0, and
dropped its traffic for 78 s after the repair. The 30-minute run had the same defect and seed, but did not show it.

`cbfd115` addresses that. In the path simulation, 9 of 16 variants of a 20 s loss of the lease lost packets after the repair.
On `7fcfde4`, 12 lose none. The other four stop with "a node polls in a busy loop", which also occurred before the
change. They send 2,000 packets/s in one direction. That is not explained, and the variants are not among the tests.

## Tightening the checks for second copies

A review had found three ways in which the checks excused too much.

| Gap | Change | What the stricter check found |
|---|---|---|
| A router was identified by its UDP source port, which changes at a restart. | Each router delivers to an endpoint of its own. | Nothing |
| With three routers, a fault of one excused a copy between the other two. | One of the two deliverers must have had the fault. | A restarted router delegated packets to the first sibling, while diverted copies ended at the last: 11 of 60 seeds. Fixed in `5f33e4a`. |
| Half of the `AttackTest` cases allowed copies in every round, and any loss short of all. | Only injected faults excuse a copy. Loss has a bound, and must end with the attack. | A border still dropped 4% of 333 packets/s as `overload` after 7 s of silence. Fixed in `dabc30f`. |

The attack's bounds are measured, not derived. Over 320 runs it lost up to 31% without a spared path, and up to 0.9% with
one. A bound by drop counters was rejected, because the attacker's replays raise those too.

The host of the routing tests cannot tell two gateways apart. Those tests now excuse only a packet that was sent before
the failed router had stopped.

Reading the other changed tests found two lost cases, which are restored: 3% loss on all links at real round trips, and
narrow paths with the default number of source ports. Three tests are looser because the product or the method changed:

- A DPDK worker absorbs a burst of 6,000 frames in `WorkerPortTest`, and absorbed 8,000 before its input backlog was halved.
- A peer can request 480 ms of retention, and could request 320 ms.
- `memif-load` warms the routers for a second, so no test offers the full rate to a cold router.

## Finding the losses between three sites

All runs have six machines and 10,000 packets/s per member. Each was made once. The timeline listed most counters twice
and named no flow, which had hidden that most episodes hit a single flow. It now groups the losses by period and flow.

| Commit | Seed | Minutes | Lost | Finding |
|---|---|---|---|---|
| `2d2d6ff` | 21 | 30 | 1,402 of 84 million | One episode of blocked ports. Two packets arrived twice beside a link that lost 10%. |
| `8371006` | 23 | 30 | 987 of 84 million | Three episodes of blocked ports, and 14 packets just after a member's restart |
| `6c2e102` | 24 | 18 | 0 of 50 million | No violation |
| `b7ba799` | 25 | 18 | 0 of 50 million | No violation |

- **Blocked ports.** An eighth of the port pairs between two members of one region were blocked, and one channel stayed
  down until the repair. The receiver chose the ports of its acknowledgements by the outdated state of a channel without
  data. A run has only about 25 such faults, so a directed script repeated this one on one machine. `8371006` lost packets
  in 3 of 110 faults, and `b7ba799` in 0 of 275.
- **The two copies.** Losses towards a member without a lease counted as congestion of the own link. A router then
  answered only one probe of a round, and its sibling took it for failed. Fixed in `f0e7018`.
- **The 14 packets.** A member's only router had just restarted, and a top-level border had resent 6,561 packets in that
  second. Its link then lost 10%, and it dropped 14 packets as `unacknowledged`. An exhausted resend budget is the likely
  cause. Neither the simulation nor a later run reproduced it, so no fix is known to cover it.

## The 30-minute runs of `970d280`

`docs/promises.md` has the figures. Each run was made once, and neither broke P1 to P5.

- **Three sites lost 3 packets of the life cycle's flows, not fixed.** All were sent at one instant, 1.6 s before a `leave` ended, and 0.4 s after
  a border of that region had stopped receiving. They probably needed a resend after their prefix had been withdrawn. That was not traced.
- **One machine lost 4 packets**, when a border was killed 0.2 s after one of a member's routers. The machine was 91% busy.
- **Directed faults lost 23 of 19 million packets**, in 2 of 336 trials. The borders' host had a quarter of its CPU time stolen. A border died 0.2 s after
  the member's router had hung in one trial, and stopped sending 1 s after its kill in the other.

A starved border waits up to 750 ms before it resends, but it stated its usual retention time. A simulation of that lost packets for 32 of 32
seeds, and for 0 of 64 since the border states the longer time. That probably covers the 4 packets and the first trial. It cannot cover the second, because
a peer can request at most 480 ms. No run on separate machines includes that fix.

The rolling upgrade from 0.2.0 failed its check in both of two runs, although neither lost a packet. In the first, a new member's router and the
checker itself stalled for the same 45 s, for an unknown reason. In the second, both owners of a transfer delivered some packets. That was early in
the run, so presumably before the activation, when transfers still follow the rules of 0.2.0.

## A review of five paths

A reader who had not written the code followed a packet on each back end, a resend and a trial.

| Finding | Outcome |
|---|---|
| A paused worker discarded one expired batch per pause, and so might never catch up. | Fixed |
| Two comments contradicted their code. | Fixed |
| A trial starts, and continues, although a firewall blocks the router's tagged traffic. | Not fixed. The router's report would have to include whether peers answer it. |
| A packet whose second border also dies after acknowledging it is not rewound again, and has no counter. | Not fixed. The sender cannot know whether it was lost. |

## What went wrong

- A first run of the 1,000 replica cycles and of the 5-minute outage lost packets in all eleven labs
  at the same moments. The virtual machine had been suspended for 17 to 19 s, after which its wall
  clock stepped and its boot clock did not. Every router dropped as `clock_invalid` until its next
  lease reply, for up to 1.8 s. That is right, because its lease had in truth expired. On other
  machines the same tests lost nothing. Tests now report loss during such a step as inconclusive.
- On six machines, the host that ran the clients died sending 1,500-byte packets to another host's
  `inside` port, and its record was lost. The other five records (320 s, 11 border faults) showed 127
  of 2,972,840 packets lost and no violation of P2 or P5; they cannot show P1, P3 or P4.
  After the fix, two network namespaces with a 1,500-byte link ran 200 s without a violation.
- The only 30-minute run so far shared its cores with builds (load average 80 to 260 on 32 cores), and
  the machine was suspended three times. It had 509 node faults, 95 million spoofed packets, 316
  removals and 8,767 reads, with no violation of P1, P3 or P5 and no late removal. It failed P2: 592,298
  of 156 million packets were lost, at the suspensions and in six minutes in which the senders too
  stalled for seconds. The cause of each loss was not established, so P2 needs a run on idle cores.
- The checker blamed its own delays on the product. It reported three late joins for which it had sent
  no packet in the first 20 s, and a late recovery that it noticed 5 s after the router had logged it.
  It now measures to the last packet that was dropped, and to the last probe that failed.
- A 22-minute run gave no verdict. The read that fetches a new member's seeds reached no replica within
  the default 30 s, and the record was discarded. Injected outages last up to 35 s, so that read now
  waits 90 s.
- The second trial of the broken lease found no late removal. The senders of all temporary members were
  threads of one process, and fell minutes behind. In two of the early runs, only 56 of 296 and 50 of 299
  removals had been tested just after their deadline, so those runs say little about removals. Each
  temporary member now has a process, and the checker counts the tested removals.
- One experiment lost 28% of its packets as `unknown_seed`. It had reused the previous lab's keys and ports,
  and its first routers fetched that lab's state from replicas that had not stopped yet. Every run now has
  new keys.

## Three sites in network namespaces

The published runs are of commit 14f8cf3a. An earlier run of the three sites, on 3 cores beside compilers, lost 3.0 of 8.6 million
packets, and its registries had no leader for minutes. Lack of CPU time is the likely cause, but was not traced. It also reported
missing members under P3. The checker had given up on 18 steps, and records no removal whose outcome stays unknown for 90 s.
That explains the one such member that was examined.

## Workload, faults and checks in 0.5.0

### Workload

- Every member exchanges packets with every other and with non-members. Untagged spoofed packets flood its
  routers, and copied tags flood its borders.
- The last member of each region gets a second router. Two members of each of two regions are direct peers of those of the other.
- Each region gains and loses a member every 10 s. The checker uses that member's key for genuine, forged,
  expired and replayed datagrams, until 30 s after the removal.
- In every alliance, one client changes a seed and another reads the registry.
- One client takes networks through their [life cycle](../../docs/life-cycle.md), one after another. Each joins on trial
  and is enforced. It shares a prefix and ends that, transfers another prefix, and leaves. Twenty tagged and
  untagged flows with its addresses run throughout.

### Faults

Node faults come in rounds of 1 to 35 s, 12 s apart. Each round hits a border, a member's only router, one of
another member's two routers, and half of the registries at once. The links of a border and of a member fail
between the rounds, and during the longest ones. Two faults of borders start about 3 s or more apart.

| Target | Faults |
|---|---|
| Any one node | `SIGKILL`, `SIGTERM`, a pause, loss of all control connections, a clock step of a minute, an empty or old disk |
| A router | A damaged disk; a one-way cut to its registry, which leaves it the witnesses |
| A router's link | Loss of all incoming or all outgoing datagrams, of 1% or 10% of them, or of an eighth of the port pairs |
| A border's link | No way to half of its peers, a limit of 1 Mbit/s, an MTU of 1,400 bytes without ICMP |
| All replicas of a registry | A power loss, a pause, loss of all connections |
| A host with a border and a replica | It stays down for the second half of the run. Its alliance's other borders still fail, one at a time. The other two replicas are paused or cut off together. |

### Checks

| Check | Condition |
|---|---|
| P1 | Every delivered packet is a genuine one, intact, at its destination, and delivered once. |
| P2 | Every 60 s window loses under 0.01%, with all its losses added. No failover is excused. |
| P3 | Every read reflects each change acknowledged before it, none that was refused or came later, and is no older than an earlier read. |
| P4 | Nothing from or to a member passes 20 s after its removal. Its flows lose nothing from 20 s after its join. If its registry or the other member fails meanwhile, the 20 s run from the repair. |
| P5 | A router is ready 10 s after a fault ends. |
| failover | No packet at all is lost from the start of a fault until 10 s after the repair. This covers a border, one of a member's two routers, and their links. |
| non-member | Packets from and to non-members lose under 0.01% in every window. |
| life cycle | Once a command has exited 0, each flow has the outcome that the command promises. While it runs, a flow has the outcome from before or after it. A flow that passes both before and after loses nothing. |
| coverage | No node crashed, no part of the checker failed, each kind of change completed, and routers accepted the checker's correct tags. At least a third of the joins and removals were tested; the summary counts them. |

Only the fault of a member's router has exceptions, which `tests/history/outages.py` defines:

- A packet does not count while the router that it enters is down, or its receiver's only router. That lasts from
  about 2 s before the fault until 10 s after the repair. A router does not count as down in its first 7 s without
  control connections, while it reaches the witnesses, or while its link loses 1% or some port pairs.
- While one of two routers is down, hung, unready or cut off, and for 2 s afterwards, each may deliver a packet once.
  A lossy link excuses no copy. Each router delivers to an endpoint of its own, so the checker recognizes it after a
  restart. The summary's `copy_count` counts the second copies.
- A router without a lease may send natively to a prefix whose enforcement it has missed.

## Two runs of 30 minutes

The [history checker](../../docs/testing.md#the-history-checker) tests the promises while nodes and links fail at random. Each
run below lasts 30 minutes, on 7 and 4 cores of one virtual machine. The three sites have two network namespaces each, and
round trips of 20, 50 and 80 ms between them.

| | Three sites | One host |
|---|---|---|
| `--rate`, in packets/s per member | 1,000 | 10,000 |
| `--seed` | 41 | 42 |
| Spoofed packets delivered | 0 of 8.7 million | 0 of 57 million |
| [Second copies](../../docs/promises.md#packets-that-arrive-twice) around a fault of one of a member's two routers | 1,090 | 8,167 |
| Other duplicates | 0 | 0 |
| Packets lost between established members | 0 of 8.5 million | 0 of 84 million |
| Packets lost in the flows of joining, moving and leaving networks | 0 | 0 |
| Saved changes lost | 0 | 0 |
| Longest time until a removal is enforced | 8.1 s | 11.6 s |
| Longest time until a router is ready again | 3.2 s | 4.2 s |

Both runs keep P1 to P5, and the checker's stricter rules. On 3 cores of a busy machine, the three sites lost 35% of
their packets and missed the deadlines for joins and restarts. The [journal](history-checker.md) has the method.

A federation of 3,000 members loses 0 of 2.2 million packets in `make bench-scale CHURN=600`, with `--rate 4000` on
8 cores. That run has 600 changes, and kills 10 borders and 10 replicas. It delivers no spoofed packet and loses no change.

## Three sites on six hosts, with release 0.5.0

The published run of three sites had fallen to 1,000 packets/s per member, because it shared one machine. Six hosts with 4 cores each run it at 10,000 again, at round trips of 20, 50 and 80 ms.

The first attempt found a fault of the checker. It read each receiver's nonce from that router's disk, and failed for a router on another host. It now uses an invalid nonce there. On several hosts, the checker's own tags thus test only the routers
on the clients' host, although it counts the others' removals as tested too. A removed member's real router still tests P4 everywhere. The long test of three sites had the same fault, and has not run since.

| Build | Seed | Minutes | Spoofed packets delivered | Lost | Violations |
|---|---|---|---|---|---|
| 2c706f5ea | 41 | 30 | 0 of 55 million | 664 of 84 million | **P2** in 60 of 1,742 windows, at up to 0.027%, and the failover check |
| 9adde5a80 | 41 | 15 | 0 of 28 million | 0 of 42 million | None |

The first run had 11,317 permitted copies. Its slowest removal took 13.1 s, and the slowest recovery 3.1 s.

All loss came within 0.64 s, 405 s into the run. The link of a top-level border had just dropped to 1 Mbit/s. A border of the region below it was dead, one member was paused, and another's link had just lost an eighth of its port pairs.
Only packets from the other top-level alliance were lost. One of the two remaining regional borders dropped 1,550 packets as `overload`, which includes those for the paused member. The cause was not traced.

The second run has the same faults for its first half, and so that combination too. Its build has ae617302f, which changes how a border with a capped link returns its excess. One run without loss does not show that this is the fix, so the known issue stays.
