# Dividing flows among borders

## Problem

Twelve equal borders on separate virtual machines did not get equal traffic. The busiest had 1.42 to 1.70 times the mean,
and the idlest 0 to 0.09. Round trips within that one site ran from 1 to 12 ms, and a border counted as distant from 0.75 ms.

Only loss moved flows away from a full border. It halved the border's weight, which overloaded the siblings in turn.

## The margin for min_rtt

A fixed margin of 4 ms would give up a real gain of 2 ms on quiet paths. The margin is now eight times the jitter, between
0.75 and 4 ms. At 120,000 and 1,200,000 packets/s, the busiest of 12 borders then had 1.06 and 1.05 times the mean. That
build also had the other changes below.

That was not enough on hosts with one busy CPU. A trace showed a border of the same site unused for 4.5 s: the lowest of its
one probe per second was 4 ms, and the lowest of its siblings' many samples was 1 ms. The jitter estimate also started at 0, so
it was far too low after the six samples that decide. These are 40 simulated starts with 12 equal borders and 0.5 to 8 ms each way:

| Rule | Starts that left a border unused |
|---|---|
| Margin up to 4 ms | 20 |
| Margin up to 8 ms | 10 |
| The same, and the first samples weigh more (chosen) | 1 |

We first dropped the larger margin, because a fault simulation failed for 3 of 16 seeds with it and for none without. That was
chance: over 60 seeds, after other fixes, each variant failed once.

## Rules for load

The path simulation ran each rule for 60 s with 8,192 flows and one seed. Each cell has lost packets / resent packets /
moves of a flow. The unequal borders carry 1,000, 1,000, 2,000 and 4,000 packets/s. In the heavy case, three flows each take
half of one of six borders, at 80% load in total.

| Rule | Unequal, 80% load | Unequal, 92% load | Heavy flows |
|---|---|---|---|
| Loss halves the weight (0.2.0) | 0 / 17,939 / 109,199 | 34,312 / 81,717 / 198,325 | 22,226 / 75,091 / 190,359 |
| The weight is a function of the current load | 1,477 / 46,518 / 192,792 | 31,743 / 83,458 / 199,490 | 4,845 / 71,969 / 209,644 |
| Steps outside a dead band (chosen) | 0 / 75 / 7,346 | 0 / 1,225 / 8,174 | 27,732 / 61,061 / 152,039 |
| The same, and the first flow to leave returns first | 0 / 75 / 7,349 | 0 / 1,362 / 8,655 | 0 / 814 / 14,733 |

The last row was luck. Over four seeds, the last two rules lost 42,365 and 36,158 packets with those heavy flows, and 0 and
2,537 with flows of 30% of a border. We kept the simpler one.

These refinements had four seeds of 30 s each:

| Refinement | Result | Kept |
|---|---|---|
| Loss does not halve the weight of a loaded border | At 92% load, 0 lost instead of 32,499 | Yes |
| Scale the weights so that the highest is full | 10,216 lost instead of 498, with flows of 30% | No |
| An average of the load that falls more slowly than it rises | 30 to 50% more moves | No |
| Average over 8 windows, and act at once from 97% | Half the moves at 80% load, and 857 resends instead of 97 | Yes |

With the final constants, flows of 30% of a border lost nothing. Two cases remained bad. Flows of half a border lost 20,723
packets, against 70,913 with the old rule, because such a flow overloads any border that it moves to. A sender does not know
which flows are heavy. And after a general overload, two of four runs kept oscillating at 80% load. All of these runs
precede the timeout that tells a slow peer from a dead one, and were not repeated with it.

The utilization travels in the ready byte of an acknowledgement, which 0.2.0 only compares with zero. The standing queue is
a second signal, because the virtual machines' network was full while their workers were 65% busy.

## The bucket table

With rendezvous hashing over 1,024 buckets and a single origin, the busiest of 12 simulated borders had 1.35 times the mean.
Many origins average that out.

| Table | Busiest of 12 | Cost |
|---|---|---|
| Rendezvous hashing, 1,024 buckets | 1.35 | |
| 2,048 buckets, with a permutation for each border | 1.09 to 1.12 | Twice the memory and time per update |
| Each border is the primary of an equal number of buckets (chosen) | Under 1.07 with 100,000 flows | 1 KiB per route, and the table depends on its history |

A table whose size follows the number of borders was not built, because it would move every flow when it grows. The chosen table
also multiplies the hash by a constant of each sender. Otherwise a border's flows fill only a twelfth of its own buckets, and
the second hop is as uneven as plain rendezvous hashing.

A new route gave all flows to the first border that answered, which reordered packets in 8 of 24 simulated starts. It now waits
for the others for one round trip and 4 ms, so a dead border costs no timeout. The first version counted the 4 ms from the first
known answer. An idle poll can supply that before the traffic starts, and 4 of 20 starts reordered again. Counting from the
route's first check gave 0 of 40.

## Finding the limits on separate hosts

With 4 virtual CPUs per border, 3 borders carried 550,000 packets/s and 12 carried 2,000,000, and neither was the limit. Smaller
hosts reach it with ten load hosts. These are all the series, as lossless packets/s:

| Border hosts | 12 borders | Four groups of 3 | Busiest of 12 | Remark |
|---|---|---|---|---|
| 1 CPU | 640,000 | 160,000, 160,000, 180,000 and at least 240,000 | 1.73 | Under overload the hosts forwarded 52,000 to 104,000 packets/s each. |
| 1 CPU, 30 Mbit/s | 84,000 | 22,500 to 25,500 | 1.08 | The rate limiter saturated the CPU. Losses fell in the first 2 s. |
| 2 CPUs, 80 Mbit/s | 252,000 | 63,000 to 69,000 | 1.08 | Coarser steps, and before the last change of the margin |
| 2 CPUs, 80 Mbit/s (published) | 264,000 | 66,000 to 69,000 | 1.05 | |
| 1 CPU, other hosts (published) | 800,000 | 160,000, and at least 240,000 in three | 1.55 | At most 3.3 times a typical group |

On hosts with one CPU, the tunnel takes over half of it, the hypervisor a quarter and the router a tenth. A stall of a few
hundred milliseconds sheds a fifth to a half of a border's flows, and they return over 20 s. A trace at 660,000 packets/s had every
border at 25 to 70% shed while the loads were near 0.5. Shares there thus follow the stalls as well as the capacities. We did not
fix that. Most loss just above the limit falls in the first seconds, because each shedding step waits for a round trip that
includes the queue.

The runs with two sites and with several workers used the margin of 8 ms without the faster jitter estimate. An earlier run of the
lost host, at 96,000 packets/s and with the margin of 4 ms, lost nothing but had a delay of 956 ms.

## Four DPDK borders

Four searches with `bench.borders` gave ratios of 3.41 on a Zen 3 machine, and 2.9, 3.72 and 3.48 on a busy Zen 5. A timeout cut the 2.9 off at its last step.
A fifth search failed at its first rate, on a host that withheld CPU time. An earlier search, which gave each step of the bisection only one
trial, had 2.46: losses of 0.01% to 0.03% at borders that were under 80% busy decided it. At the limit of four borders, the busiest of the twelve members
is as busy as the borders or busier, and the machine has no cores for more members. So the members probably bound the ratio.

Just above the limit, such a lab loses 10% to 45%, although its borders report under 90% utilization. That is not explained.

## Workers

Only packets of one path share a datagram, and each worker added paths. At 100,000 packets/s, a border sent 38,000 datagrams
per second with one worker, 51,000 with two and 63,000 with four. The network's limit was in datagrams.

| Four workers | Datagrams/s at 100,000 packets/s | Lost at 300,000 packets/s |
|---|---|---|
| Before | 63,000 | 25% |
| At most one pass per millisecond | 58,000 | 0 |
| Two paths per channel (chosen) | 35,000 | 0.14% |
| Two paths, and at most one pass per 0.5 ms | 38,000 | 0 |
| The chosen rule on another host, with one CPU stolen | 36,000 | 7.1% |

Each figure is one run of 4 s. One worker lost nothing. The pause would add its delay on every hop, so we left it out.

A border host with 8 virtual CPUs then showed the cause. At 300,000 packets/s and above, the tunnel's one main thread used 93 to
100% of a CPU with 1, 2 and 4 workers, and also under a plain UDP relay, while over 4 CPUs were idle. Over loopback on the same host,
one worker saturated at 2.0 to 2.5 million packets/s and two at 4.8 to 5.1 million. With four, the benchmark's sink was the limit.

## The order of preferences in 0.5.0

All routers of a participant are active. A sender divides its flows among them, and keeps each flow on
one router. It applies these preferences in order:

1. It sends packets only to a router that acknowledges. A new endpoint must first answer a probe
   of 40 bytes, so nobody can register a stranger's address and direct traffic there.
2. It prefers routers that are ready, and among them those that are not drained.
3. It withholds flows from a router that [nears its capacity](../../docs/failover.md#load).
4. It moves flows away from a router to which it loses over 0.4% of the datagrams. They return within 4 s of the last loss.
5. It prefers the routers with the shortest round trip. Routers count as equally near if they differ by less than 5%
   plus a margin. The margin is 0.75 to 8 ms, depending on the jitter.

A border passes its packets to a sibling if the way through that sibling is clearly shorter, or if its own link loses over
15% and the sibling's does not. If the links to its siblings are congested too, it returns repeatedly lost packets to the
previous hop, which moves its flows if another border is unaffected. No router knows the
distances beyond its next participant. It therefore cannot tell which of two equally near borders is nearer to the destination.

A router is ready while it holds its leases, its clock is valid, its key is in use, and it has run for
3 s. If it has peers, one of them must also answer. A border needs one on each side.

All flows to a peer's worker use one UDP source port, which saves CPU time. From
[`multipath_threshold_mbps`](../../docs/configuration.md) on, they use several, so that equal-cost links share them.

### Load

Each router reports the utilization of its workers to its senders. The senders also measure the queue on the
way to it, because a link can be the limit too. The target load is 80%, or the mean of the participant's routers if that is higher.

A sender moves flows away from a router above the target within about a second. They go to the nearest routers with spare capacity.
They return within 20 s once the load has fallen.

Routers of unequal size thus need no setting. A near router keeps what it can carry, and only the rest goes to another site.
