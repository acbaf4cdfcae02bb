# Dividing flows among borders

## Problem

Twelve equal borders on separate virtual machines did not get equal traffic. The busiest had 1.42 to 1.70 times the mean,
and the idlest 0 to 0.09. Round trips within that one site ran from 1 to 12 ms, and a border counted as distant from 0.75 ms.

Only loss moved flows away from a full border. It halved the border's weight, which overloaded the siblings in turn.

## The margin for min_rtt

A fixed margin of 4 ms would give up a real gain of 2 ms on quiet paths. The margin is now eight times the jitter, between
0.75 and 4 ms. At 120,000 and 1,200,000 packets/s, the busiest of 12 borders then had 1.06 and 1.05 times the mean. That
build also had the other changes below.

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

With 1,024 buckets and a single origin, the busiest of 12 simulated borders had 1.35 times the mean. Many origins average
that out. With 2,048 buckets, and a permutation of them for each border, it had 1.09 to 1.12.

A second change let a new route wait for all its borders' first answers. Without it, about a third of the simulated starts
reorder a few packets. Neither change is included. With both, the isolation test with three overloaded borders failed for
4 of 12 seeds, and the cause is not known. All measurements of the new rule on separate hosts had the more even hash.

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
No run shows that a socket worker adds capacity, because the tunnel was always the limit.
