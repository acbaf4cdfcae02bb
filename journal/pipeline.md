# The staged pipeline

## Problem

A border of 0.2.0 saturated near 2 Mpps, with a flat profile. A throwaway prototype with stages over 64 frames was 1.8 to
2.9 times as fast in our three runs of it. It handled only a border's ordinary packets, on AVX-512, and was fused with the
driver. The product needs one path for every role, port and failure.

## Roofline

4.5 Mpps leave 222 ns for a packet of `wire`.

| Limit | Time per packet at a border |
|---|---|
| Carry-less multiplier, two MACs | 46 ns, from `mac_benchmark` |
| Memory: 7 lines of the frame and 2 of its mbuf in, 7 lines of the copy out | at least 40 ns if perfectly overlapped ([wire-tuning.md](wire-tuning.md)) |
| The untagged prototype: driver, one lookup, outer headers | 105 ns |

These hosts switch between a fast and a slow mode, a factor of 1.5 to 2 apart. The slow mode is the usual one. We
attribute it to a busy sibling thread, since it makes the instruction count matter. The machines have no performance
counters.

## Method

Separate runs differ by more than most changes gain. Each change below was therefore put behind a switch, which the worker
flipped every 220 batches while it timed itself. That resolves about 1%. Instructions were counted by single-stepping
one batch of a loaded worker with `ptrace`. Only the stages' own counts are valid, because the pause makes the port
discard its backlog and the timers fire.

## Each change by itself

Time per packet without the change, relative to the time with it, on `wire`:

| Change | Role | Ratio | Kept |
|---|---|---|---|
| Prefetch the next group, one line per loop iteration and per line of a MAC | border | 1.70 | Yes |
| The same | ingress; egress | 1.39; 1.67 | Yes |
| Prefetch the headroom of a frame for writing | ingress | 1.16 | Yes |
| No prefetches in the first of two MACs | border | 1.03 | Yes |
| Timers at most once per millisecond under a backlog | border | 1.03 | Yes |
| Only the first datagram after an acknowledgement touches the timer | border | 1.01 | Yes |
| Prefetch the stream's replay window | border | 1.01 | Yes |
| Groups of 64 frames instead of 32 | each | 1.01 | Yes |
| Hash only the addresses and the lane | border | 1.00 to 1.03 | No. It leaves one pair of hosts 256 values for 16 borders. |
| No retention copy (a bound) | border | 1.01 to 1.02 | |
| Load the MAC's last line with a permutation instead of a mask | border | 1.01 to 1.02 | No. It needs another extension and a second loader. |
| Prefetch the sources or the output of a bundle | `imix` border | 0.98 to 0.99 | No |
| Half the batch size | `imix` border | 0.94 | No |

## Instructions

The first version had the stages, but used `std::vector`, a general hash map and the general parser for every datagram. It
was no faster than 0.2.0 (0.84 to 1.08 in three series). In place, every packet pays for a frame of its own, which bundling
had spared 0.2.0.

| Stage | First version | Now |
|---|---|---|
| Check headers | 143 | 91 |
| Both MACs | 410 | 387 |
| Accept | 241 | 160 |
| Classify, hash, select and queue | 427 | 370 |
| Write headers and record | 176 | 143 |

The lookups add about 200, and the list of lines to prefetch 50. So the pipeline takes about 1,400 instructions without the port
and the driver. The prototype took about 1,030 with them. What remains is spread over the steps that it fused or left out:
the separate MACs, the general rules, the chain from route to neighbor to channel, and a 24-byte record that an
acknowledgement reads and copies. The next step would be one flat next-hop record that also holds the outer header. That
needs a port interface in which the pipeline writes the outer header itself.

## Result

The targets of 3 Mpps and of twice the saturation of 0.2.0 are missed. The table has the saturation relative to 0.2.0 in
alternating runs of `bench/compare_builds.py`. `wire` had four rounds on each of three machines, and `imix` nine on one.

| Workload | Ingress | Border | Egress |
|---|---|---|---|
| `wire` | 1.06, 1.07, 1.10 | 1.11, 0.86, 1.28 | 1.00, 1.12, 1.04 |
| `imix` | 1.08 | 1.11 | 0.92 |
| `imix` of 0.1.0 | 1.35 | 1.36 | 1.17 |

On a quiet machine with 32 CPUs, the `wire` border reached 1.50 in three runs (2.47 against 1.65 Mpps). The baseline commit
has no DPDK back end, and was not run again.

A border's last profile, before the port's final changes: both MACs 17%, the port's receive loop and parser 9%, its
transmitter 4%, the five other stages 4 to 5% each, lookups 5%, acknowledgements 3%. The driver took 23% in a like run.

## Decisions

**Two passes for the two MACs.** One pass gained 1.05 in the prototype. It must look up and route a datagram before its tag
is known, so a flood pays for the lookup and the second MAC, and unverified bytes enter the retention log. With two passes,
every role uses one kernel and nothing unverified gets beyond the first.

**The MAC works on cache lines.** Every vector width takes a head line, whole lines and a masked tail, with 96 powers of the
hash key. By itself this gained nothing: 25 ns per IMIX packet against 22 at 512 bits, and 61 against 54 at 128. It is
what lets the loop prefetch and write the copy, and it has fewer cases.

**Retention stays a log of blocks.** A circular log of fixed size touches all of its pages in time, which 3,000 idle
members on one host cannot afford. The pool now maps its own range and reuses the lowest free block, so the unused end goes
back to the kernel. In 0.2.0 it went back to `malloc`, which kept it. When the pool had to grow during a burst, page faults
took 23% of a worker's time and the border collapsed into resends. A DPDK worker therefore keeps 256 MiB mapped.

**The last packet of a bundle takes the frame.** A bundle rarely has one next hop, because each hop divides the flows
anew. The earlier packets are copied before the last one's headers overwrite them.

**Next hops are read from the live objects.** A flat copy needs invalidation on every change of health, weight, path or
MTU. A short loop that only selects the channel overlaps the same loads without that.

## Wrong guesses

- We expected the structure alone to double the rate. The prefetches did gain 1.7, but 0.2.0 already had most of that.
- We expected the retention copy to matter. It costs 2%.
- We removed the prefetch of the headroom with the old encoder, and ingress became slower than 0.2.0 until it was back.
