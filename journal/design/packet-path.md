# The time of one packet

## Problem

On `imix`, a border held 1.96 Mpps and added 186 ns to untagged forwarding; the target is 2 Mpps and
100 ns. Without bundles, verifying took 109 ns and replacing 163, against 80 and 130.

## Method

One binary's rate varies by half between runs on these virtual CPUs: two copies of the same binary
once gave medians of 2.53 and 2.65 Mpps over 7 alternating runs. Gains below 10% were therefore read
from a function's share in `perf` on a saturated worker. There are no performance counters.

## Budget

An IMIX packet averages 346 bytes, and 3.9 of them fill a datagram. Nanoseconds per packet at 3.2 GHz,
from the median of 3 profiles:

| Part | Hardware limit | Border, before | Border, after | Egress, after |
|---|---|---|---|---|
| Kernel: two copies, zeroing pages, the UDP stack | | 127 | 125 | 149 |
| MAC | 14 per tag (`mac.md`) | 41 | 41 | 19 |
| Two lookups | 8 from the level 1 cache | 50 | 29 | 28 |
| Parsing, rules, queues, copy into the datagram | about 20 | 73 | 62 | 53 |
| Total | | 291 | 257 | 249 |

Ingress has one MAC, like egress, and no sort. At 2 Mpps a packet may take 500 ns. The MAC's own
gains do not show here, probably because it now pays for the first touch of each datagram.

Saturated for 2 s on an idle host, median Mpps of 5 alternating runs, tagged and untagged: ingress 4.60
and 6.01, border 3.99 and 5.02, egress 3.36 and 4.00. That is about 50 ns added in each role. A rate
without loss for 22 s is that of the machine's slowest moments, where the difference is twice as large.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Groups of 16 datagrams share header checks and the key, and are sealed after all are filled | replace without bundles, best of 7 | 155 ns | 100 ns |
| | verify without bundles | 97 ns | 74 ns |
| | replace with bundles | 66 ns | 64 ns |
| No store-forwarding stalls in `select_next_hop` and `accept_packet`; both loops flattened | replace with bundles | 64 ns | 48 ns |
| The lookup descends level by level, not in 8 lanes | IPv4 search, share of a border | 10.9% | 9.8% |
| It also prefetches the next level | share of an egress router | 9.7% | 5.6% |
| A radix sort for bare packets, not pdqsort | share of an egress router | 9.2% | 5.0% |
| Two vectors per step of GHASH (`mac.md`) | one full datagram | 116 ns | 105 ns |
| First-fit bundles (`datagram-format.md`) | `imix` border | 3.09 Mpps | 3.12 Mpps |

The header now names the receiver's alliance. Before, a border whose two alliances had assigned the
same identifier computed a second MAC for each such datagram. The benchmark's identifiers happen not
to collide, so it never showed.

## The cost of holding packets and pacing a backlog

Commit dee1b41 lets workers hold packets for a late peer, and makes a member's inside socket record
arrival times. Median and range of 4 alternating quick runs on a quiet host, with two searches per run
for `plain`:

| Measurement | Before (7be5c4d) | After (6599aed) |
|---|---|---|
| `imix` ingress, Mpps | 3.18 (2.75 to 3.47) | 3.36 (2.93 to 3.52) |
| `imix` border | 2.99 (2.93 to 3.39) | 3.32 (2.26 to 3.60) |
| `imix` egress | 2.90 (2.53 to 3.15) | 2.95 (2.46 to 3.48) |
| `plain` ingress, 1 worker | 0.189 (0.156 to 0.203) | 0.165 (0.148 to 0.185) |
| Tag, replace and verify with bundles, ns | 60, 66, 63 | 60, 68, 64 |
| The same without bundles | 76, 107, 84 | 81, 107, 88 |

Only verifying without bundles has disjoint ranges, 82 to 85 ns against 87 to 92; the published runs of
cd47a53 then gave 83. We suspected that the arrival times cost `plain` 13%. Fourteen saturated 1 s trials
of each version, in the order ABBA, did not confirm that: 0.157 Mpps (0.149 to 0.186) before and 0.165
(0.142 to 0.196) after. Both drifted together by a quarter within a minute, so runs that alternate
every 40 s cannot resolve such a difference.

The medians of six 22 s `imix` runs went from 2.90, 2.37 and 2.49 Mpps (ingress, border, egress) to
2.89, 2.67 and 2.45. The baseline's rose by 7 to 17%, which moved egress from 77 to 106 ns added, past
its target. These two series did not alternate, so they do not separate the code from the host. Thirty
saturated 1 s trials of each version, in the order ABBA, do: egress delivered 3.32 Mpps (2.68 to 4.17) on
7be5c4d and 3.31 (2.75 to 4.06) on 94909c1.

## Wrong guesses and rejected options

- We expected the out-of-order window to overlap the cache misses of a level-by-level search. Only
  explicit prefetches did.
- We suspected that the host disables speculative store bypass. A test loop showed that it does not.
- GCC also assembles each 128-bit address on the stack, and `perf` charged 2% to the following load.
  Storing the halves directly changed nothing (6.3% against 6.4% for the function), so it was dropped.
- Transparent huge pages for the heap took user time from 45% to 41% of an egress router. They would
  cost each of 3,000 mostly idle routers several MiB.
- One pass that verifies, copies and tags was not built. The MAC is bound by arithmetic, not by loads,
  the copy is 5% of a border, and packets change their offset between the two datagrams.

## Departures from the design

- A worker derives an epoch key on its first use, once per peer and period, and not ahead of time.
  That costs 1.6 µs, and lets idle peers cost nothing.
- The queue index is the sending worker's, not a hash of the flow. A hash would divide each peer's
  GSO batch by the number of indexes. A flow stays on one worker at every hop, and one sender's W
  workers reach min(W, receiver's workers) workers, which is all that its own rate can need.
