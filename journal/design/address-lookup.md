# Address lookup: a static B+ tree over intervals

The tree has since been divided into pages, so that it can be updated (`table-updates.md`).

## Problem

Each packet needs the owners of its source and its destination. The first version, a binary search,
took 80 to 165 ns per address on real tables, against a budget of 75 ns for all validation of a
small packet. Each of 3,200 routers also rebuilds its table when the protected set changes, and an
idle member has 4 MiB.

## Method

`build/bin/range_table_benchmark MEMBERS_FILE`, median of 11 interleaved repetitions on one virtual
CPU of an AMD EPYC (Zen 5, 1 MiB of L2 cache), in the slower of the two modes that `mac.md`
describes. Addresses come from uniformly drawn prefixes, which is worse for the caches than Zipf
traffic; 30% are IPv6, in random order. Times include separating the families.

- *Blocks:* a generated federation whose protected set is 2 ranges.
- *42,000:* the prefixes of 3,000 random networks of a 2015 routing table; 11,917 protected ranges.
- *442,000:* those of the 3,000 largest networks of a 2026 table; 111,578 protected ranges.

## Lookup

Nanoseconds per address in batches of 64 and, in parentheses, of 2.

| Structure | Blocks, member | 42,000, member | 442,000, member | 442,000, top border |
|---|---|---|---|---|
| Binary search | 15 (18) | 83 (95) | 144 (152) | 165 (176) |
| Branch-free binary searches in lockstep | 16 (51) | 26 (92) | 45 (240) | 53 (416) |
| B+ tree, SSE2, 128-bit IPv6 keys | 14 (42) | 23 (60) | 41 (157) | 49 (201) |
| One entry per IPv4 /24, that tree for IPv6 | 11 (27) | 19 (62) | 33 (145) | 34 (143) |
| **B+ tree, AVX2, 64-bit IPv6 keys, 8 lanes in registers** | 8 (19) | 13 (30) | 26 (71) | 32 (112) |

The other structures are in the commit "Compare library MACs and lookup structures". The three
changes of the last row were measured only together. The direct table was not measured with the
better IPv6 tree, and would probably be the fastest with it; its size rules it out.

## Build time and size

| Structure | 42,000, member | 442,000, member | 442,000, top border |
|---|---|---|---|
| Sorted intervals, for both binary searches | 0.18 ms, 165 KB | 1.9 ms, 1.85 MB | 12 ms, 2.44 MB |
| B+ tree with 128-bit keys | 0.23 ms, 180 KB | 2.2 ms, 2.12 MB | 12 ms, 2.78 MB |
| One entry per /24 | 38 ms, 33.7 MB | 41 ms, 35.7 MB | 53 ms, 36.3 MB |
| **B+ tree with 64-bit keys** | 0.26 ms, 158 KB | 2.9 ms, 1.62 MB | 13 ms, 2.15 MB |

Layers were first merged in halves by count, so the protected set went through six merges at a
member. Splitting by the number of ranges, with preallocated output, took the build of the intervals
from 0.91 to 0.17 ms at 42,000 prefixes.

## Roofline

At 42,000 prefixes a lookup visits 4 nodes at 8 instructions each, and separating the families adds
about 20. At 4 instructions per cycle, a core's share for one of two hardware threads, that is 4 ns;
we measure 13. The rest is probably L2 latency, since the leaves and labels exceed the L1 cache; the
machine has no performance counters to confirm it. At 442,000 prefixes the table exceeds the L2
cache too.

In a running router, packet data evicts the tree from the level 2 cache. The 8 lanes were therefore
replaced by a descent level by level with prefetches (`packet-path.md`).

## Wrong guesses

- We expected lockstep binary search to be enough, since it overlaps the cache misses and needs no
  index. It executes 15 to 18 steps per address, and at low load it is slower than the plain search.
- We expected IPv4 to matter most. Giving it a one-access table gained only 4 of 23 ns: the IPv6
  tree, with 4 keys per node, and the handling of the batch took the rest.

## Tests

`AgreesWithLinearScan` probes both sides of every bound in 200 random layerings. It fails without
the correction for intervals that divide a /64, and without the check for a range that ends at the
last address.
