# Packets per kernel traversal

One traversal of the UDP stack costs 5 to 7 µs here and one tag 10 to 120 ns, so a router that sends
each packet by itself stops at 0.14 to 0.18 Mpps. GSO shares a traversal only among datagrams of one
size and destination.

## Tagged datagrams

Commit 622ec19 has all three formats, selected by `ZANMERE_EXPERIMENT`:

- **single:** one packet per datagram, sorted into runs of equal size without reordering a flow;
- **padded:** the same, padded to multiples of 128 bytes;
- **bundled:** packets in arrival order, as many as fit the MTU under one tag, padded to the MTU.

Mpps forwarded under overload for 1 s, median (worst) of 3, on 32 virtual CPUs of an AMD EPYC. The
formats ran at the same time on separate CPUs, which lowered all rates by about a quarter.

| Workload, role | single | padded | bundled |
|---|---|---|---|
| `imix`, ingress | 1.73 (1.59) | 1.85 (1.80) | 2.59 (2.57) |
| `imix`, border | 1.51 (1.34) | 1.34 (1.32) | 2.37 (1.99) |
| `imix`, egress | 1.97 (1.88) | 2.06 (1.83) | 2.53 (2.44) |
| `small`, border | 2.55 (2.45) | 2.58 (2.57) | 7.74 (7.37) |
| `fanout`, border | 0.66 (0.64) | no result | 2.10 (1.93) |
| `flood`, border | 2.56 (2.44) | 2.51 (2.39) | 3.75 (3.52) |

`plain` is single by definition. Padded `fanout` never passed its warm-up. The likely cause is a
generator bug that was fixed later: it joined two peers' datagrams in one GSO batch.

Bundles won everywhere, and need no sorting. They cost padding (19% of a datagram of two 576-byte
packets, at worst half) and a larger unit of loss (up to 22 packets of 64 bytes). The last datagram
for a peer in a batch is not padded, and a worker never waits, so light traffic has neither cost.
`use_offload = false` gives single datagrams.

### Less padding

Packing in arrival order closes a datagram at the first packet that does not fit. First fit lets
packets of other flows fill the gap. The share of the payload that packets fill, in a model:

| Open datagrams | 1 | 4 | **16** | 44 |
|---|---|---|---|---|
| IMIX in random order | 0.82 | 0.90 | 0.94 | 0.95 |
| IMIX as the generator groups it | 0.84 | 0.86 | 0.92 | 0.94 |
| Uniform sizes | 0.75 | 0.80 | 0.85 | 0.88 |

16 datagrams fit the level 1 cache. Headers and padding now add 9% to random IMIX instead of 26%.
The search costs about 7 ns per packet, as much as the saved bytes gain: a border went from 3.09 to
3.12 Mpps, egress stayed at 2.76, and ingress, the fastest role, fell from 4.38 to 3.94 (ranges 3.6
to 5.7 and 3.2 to 5.3). We kept it for the link bandwidth.

## Bare datagrams

Delivered packets cannot be padded or bundled. Each row is one change, measured by itself as above.

| Change | Workload, role | Before | After |
|---|---|---|---|
| 128 segments per GSO call instead of 64 | `small`, egress | 4.59 (4.53) | 6.99 (6.10) |
| | `imix`, egress | 2.28 (2.26) | 2.85 (2.43) |
| Rounds of descending size instead of runs in arrival order (6b97bcb) | `fanout`, egress | 0.69 (0.67) | 0.95 (0.92) |
| | `imix`, egress | 3.17 (2.15) | 2.93 (2.38) |

A GSO batch may end with one shorter datagram, so descending sizes travel at least in pairs. On
`imix` the sort takes 6% of the profile, and the difference in rate is within the noise.
