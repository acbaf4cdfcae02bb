# Tuning the packet path on `wire`

## Problem

2 Mpps leave 500 ns per packet, and 4 Mpps leave 250. Untuned, ingress took 460 ns and egress 510.

DPDK's memif server copies on one thread, so it is no faster than the device under test. The benchmark
therefore has its own server, which many threads fill. Two virtual machines of one type differed by a factor
of two: ipsec-secgw saturated at 2.4 Mpps on the fast one, and at 1.4 to 1.6 on the slow one. Each change
was therefore switched on and off within one process, in alternating trials.

## Each change by itself

Mpps on the fast machine, median of 7. Single trials vary by about 20%, so only the bold gains exceed the noise.

| Change | Ingress | Egress |
|---|---|---|
| None | 2.16 | 1.96 |
| Prefetch the headers for writing | 2.17 | 2.10 |
| Prefetch whole frames in the port | 2.22 | **2.84** |
| The same in the decoder, one group ahead (not kept) | 2.17 | 2.64 |
| Prefetch the buffers of outgoing datagrams | 2.31 | |
| Retain by non-temporal copy | 2.33 | |
| No copy for retention (a bound) | 2.20 | |
| Prefetches and the non-temporal copy together | **2.88** | |

No single change helped ingress, because the next miss took the place of the removed one. Three structures
were also built on the stack and then copied, which waits for all earlier stores. Two of those instructions
had 14% of the samples. Without them, and with smaller rings, ingress reached 3.4.

Packing buffers across page boundaries gained nothing measurable (2.68 against 2.60), nor did rings of 1,024
slots (2.82) or transparent huge pages for the heap.

## The border

Its profile at 2.55 Mpps: writing and retaining datagrams 15%, both MACs 14%, decoding 14%, rules and next hops 12%,
parsing and prefetching 6%, the overload queue 6%, replay windows 5%, lookups 4%. One pass for both MACs could
gain only a part of 14%, so it was not built.

On the slow machine, as ratios within 15 rounds, median (quartiles):

| Variant | Ratio |
|---|---|
| No retention, no record of sent datagrams, no duplicate filter | 1.11 (0.99 to 1.27) |
| GMAC of intel-ipsec-mb 1.3 | 0.83 (0.74 to 1.03) |
| No prefetch of whole frames | 0.90 (0.74 to 1.01) |
| No prefetch of outgoing buffers | 0.99 (0.95 to 1.07) |
| Retention by `memcpy` | 0.98 (0.87 to 1.21) |

So recovery costs about a tenth. Our GMAC stays: this result is weak by itself, but agrees with `mac.md`.
With memif's copies the border forwarded 0.60 Mpps instead of 0.94.

Four workers forwarded 1.79 Mpps. With a card that selects the queue by the source port they forwarded 2.23.
The router installs no such flow rule, because no available device could test it.

## The second round

The profile showed cache misses on bytes that had just been prefetched, and no samples on the prefetches. The
disassembly had none: GCC treats a function that only prefetches as having no effect, and had removed its calls
when the loop moved into a helper. An empty `asm volatile` keeps them.

The limits of this machine, for buffers at random places in 256 MiB:

| Access | Small pages | Huge pages |
|---|---|---|
| One dependent load | 190 to 250 ns | 135 to 160 ns |
| Seven lines, as of an average frame, overlapped with the next frames | 50 ns | 40 ns |

The gains below are median ratios of 7 to 15 alternating trials of 0.3 s, with quartiles. The other cores were busy,
and the border started at 1.04 Mpps. Only the bold gains exceed the noise.

| Change | Role | Ratio |
|---|---|---|
| The prefetches are compiled | border | **1.21** (1.10 to 1.26) |
| The worker's heap is on transparent huge pages | border | 1.12, from two medians |
| The buffers are on huge pages | border | **1.26** (1.12 to 1.39) |
| The last key of each peer is cached, and the encoder writes, tags and retains in three passes | border | **1.06 to 1.32** in four pairs |
| The port prefetches only headers, and the forwarder the payload while it computes | egress | 1.05 (0.99 to 1.11) |
| The same, and a prefetch of the headroom | ingress | **1.13** (1.06 to 1.22) |
| The same | border | 1.02 (0.93 to 1.13) |

A real card needs huge pages anyway, so the benchmark now gives them to every device, including the baseline and
ipsec-secgw. `MADV_COLLAPSE` needs no setting of the host, but the mapping must be aligned. DPDK rounds
`--base-virtaddr`, so the benchmark selects a memory size that aligns it.

These were not kept:

| Change to the border | Result |
|---|---|
| No bundles; bundles of packets under 256 bytes only | 1.52 and 1.60 Mpps, against 1.75 |
| Bursts of 128, 512 and 1,024 frames instead of 256 | 0.95, 0.85 and 0.93 |
| Non-temporal prefetches; prefetches for writing | 1.74 and 1.68 Mpps, against 1.75 |
| No copy for retention (a bound) | 1.02 (0.88 to 1.24) |
| `-O3`, link-time optimization, x86-64-v3 and no stack protector | No gain beyond the noise |

## What remains

A border's time is now spread evenly: both MACs 16%, encoding and retention 12%, rules and next hops 11%, decoding 9%,
the first load of each frame 9%, the driver's first store to each buffer 4%, and lookups 4%. With 64 flows instead of
65,536 it forwards 2.7 Mpps instead of 1.8, because the peers' state stays in the level 1 cache and more packets
share a datagram. With rings of 1,024 slots as well it forwards 3.1, but such rings do not cover a stall of the host.

The host matters more than any of these. One binary saturated between 1.3 and 2.3 Mpps within a minute. Beside other
tenants, even the untagged baseline fell to 2.6 Mpps, and no role held 2 Mpps for 22 s. In three alternating runs there,
this tuning raised the median saturation from 1.28 to 2.62 Mpps at ingress, from 0.66 to 1.46 at a border, and from 1.01
to 1.90 at egress.

## Targets

| Target | Status |
|---|---|
| `wire`: each role holds 2 Mpps, and saturates at 4 | **Missed.** Ingress and egress held 2 Mpps for 22 s on two of three machines. A border never did. [Performance](../../docs/performance.md#dpdk) has the medians. |
| `wire`: 0.7 of untagged | **Missed** in each role |
| `wire`: 1.5 times ipsec-secgw | 1.47, 1.47 and 1.72 on the three machines |
| `wire-small`: 5 and 8 Mpps, 0.7 of untagged, twice ipsec-secgw | **Missed.** The baseline itself saturates below 8. |
| Non-member traffic at 0.9 of untagged | Met in the median: 0.86, 1.04 and 1.17 |
| 4 workers give 3.5 times one | Against an earlier run on the same machine: ingress 4.0, border 3.9, egress 2.9. The egress baseline was no faster, which points to the benchmark. |
| 1 Mpps beside the flood on 2 cores | Met by ingress and egress for 5 s. **Missed** by a border. |
| Six DPDK routers at 2 Mpps: under 0.01% loss, p99 under 0.5 ms | **Missed.** Most runs lose 10,000 to 30,000 packets. Where that was traced, they were lost before the first router, and no resend covers that link. |
