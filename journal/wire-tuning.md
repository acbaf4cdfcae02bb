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

## What remains

The border misses 2 Mpps on the slow machine. Untried: huge pages for the buffers, flattening the pointers from
route to neighbour, channel and stream, and appending only small packets to a bundle.

## Targets

| Target | Status |
|---|---|
| `wire`: each role holds 2 Mpps, and saturates at 4 | **Missed.** Only egress has held 2 Mpps for 22 s. On the fast machine, short trials saturated ingress at 3.4, a border at 1.6 to 2.9 and egress at 2.8. |
| `wire`: 0.7 of untagged, and 1.5 times ipsec-secgw | **Missed**: 0.44 to 0.60, and 0.98 |
| 4 workers give 3.5 times one | **Missed**: 1.9 times at a border. Most datagrams arrive at another worker than their own. |
| 1 Mpps beside the flood on 2 cores | Met by ingress in a 2 s trial. **Missed** by a border, which lost 47%. |
| Six DPDK routers at 2 Mpps: under 0.01% loss, p99 under 0.5 ms | **Missed**: 8.6% loss on the slow machine |
