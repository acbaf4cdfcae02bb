# The MAC: AES-128-GMAC with our own carry-less multiplication kernel

## Problem

A border computes two tags per datagram. Validation may add 100 ns to an IMIX packet, and a 64-byte
packet has 80 ns to be verified and 130 ns to get a new tag. An idle member holds about 300 keys
and renews a third of them every 10 s, within 4 MiB. The first version, OpenSSL with one context
per thread that is keyed again for each tag, took 400 ns or more.

## Method

`build/bin/mac_benchmark --benchmark_min_time=0.002 --benchmark_repetitions=60
--benchmark_enable_random_interleaving=true`, with all candidates linked into one process, on one
virtual CPU of an AMD EPYC (Zen 5, about 3.2 GHz). A message is a 16-byte header and a payload,
under one of 64 keys in random order.

Every time on this machine has two modes, a factor of two apart, presumably with the core's other
hardware thread idle or busy. Separate runs therefore ranked the variants at random. The tables
give nanoseconds as **best / median** of 60 interleaved repetitions; the median is the slow mode.

## Roofline

A loop of independent instructions measures 0.715 ns per carry-less multiplication, at 128, 256 and
512 bits alike. With Karatsuba a vector takes 3, and a reduction takes 2. At 512 bits a payload of
1,432 bytes takes 23 x 3 + 3 x 2 = 75, or **54 ns**, and one of 64 bytes takes 8, or **5.7 ns**.
At 256 and 128 bits the limits for 1,432 bytes are 103 and 202 ns.

## Candidates

| MAC | 64 B | 576 B | 1,432 B | IMIX | Key bytes | Preparation |
|---|---|---|---|---|---|---|
| **Our GMAC, AVX-512** | 9 / 20 | 30 / 58 | 59 / 116 | 26 / 45 | 704 | 295 |
| **Our GMAC, AVX2 with VPCLMULQDQ** | 17 / 25 | 77 / 94 | 106 / 211 | 37 / 68 | 704 | 310 |
| **Our GMAC, AVX2** | 16 / 34 | 125 / 168 | 205 / 392 | 82 / 114 | 704 | 310 |
| **OpenSSL 3.0 GMAC** (other processors) | 369 / 556 | 442 / 682 | 545 / 910 | 580 / 636 | 16 | 18 |
| intel-ipsec-mb 1.3 GMAC, AVX-512 | 22 / 41 | 42 / 68 | 76 / 117 | 38 / 62 | 1,024 | 154 |
| The same, AVX2 | 28 / 53 | 114 / 210 | 282 / 471 | 81 / 145 | 1,024 | 104 |
| Its multi-buffer CMAC, 32 jobs, AVX-512 | 56 / 70 | 83 / 103 | 125 / 157 | 104 / 138 | 384 | 32 |
| The same, AVX2 | 51 / 67 | 112 / 148 | 239 / 281 | 137 / 174 | 384 | 32 |
| Its Poly1305 without key derivation, AVX-512 | 38 / 54 | 118 / 148 | 153 / 211 | 82 / 103 | | |
| The same, AVX2 | 35 / 51 | 188 / 204 | 419 / 472 | 113 / 141 | | |
| Nettle 3.8 UMAC-96 | 59 / 95 | 118 / 194 | 198 / 367 | 85 / 160 | 2,640 | 2,014 |

The libraries' program is in the commit "Compare library MACs and lookup structures".

## What each choice gains by itself

Medians on AVX-512, with one change to the chosen kernel (20, 58, 116 and 45 ns).

| Change | 64 B | 576 B | 1,432 B | IMIX | Decision |
|---|---|---|---|---|---|
| 16 powers of the hash key, not 32 | 20 | 61 | 130 | 48 | Saves only 80 KB per member |
| 128 powers | 20 | 53 | 107 | 43 | Costs 480 KB per member |
| Four multiplications, not Karatsuba | 21 | 59 | 120 | 46 | Slower; 64 against 59 at best |
| Loop unrolled twice | 21 | 56 | 109 | 45 | 5% in the slow mode only, for two more loops |
| Loop unrolled four times | 21 | 57 | 109 | 45 | The same |

The first interface took a header of any size up to 32 bytes. Its load masks cost about 60 scalar
instructions per tag: 27 ns at 64 bytes against 20 with a header of exactly one block (separate
runs, both in the slow mode).

Later, two vectors per step came to share the Karatsuba sums: 15 instructions instead of 20. For
1,432 bytes under one key, in interleaved runs:

| Kernel | Best | Median in the slow mode |
|---|---|---|
| One vector per step | 58 | 116 |
| **Two vectors** | 52 | 105 |
| The same with the keys' sums precomputed (256 bytes more per key) | 51 | 99 |
| Two vectors and 48 powers | 51 | 103 |
| Two vectors and 96 powers | 49 | 99 |
| AVX2: one vector; **two vectors** | 207; 180 | 407; 354 |

## Wrong guesses

- We expected to need a kernel that interleaves several messages. A plain loop over the jobs is
  within 4 ns of the roofline at 64 bytes, because the processor overlaps them. It was not built.
- We expected Karatsuba to save a quarter. It saves 4 to 8%.
- The first kernel carried each lane's sum into the same lane of the next group of blocks, where it
  met the wrong power. The comparison with OpenSSL found it.

## Decision

Our GMAC. It is within 10% of the roofline on large datagrams at each width, twice as fast as the
best library on small ones, takes the header and the payload from separate buffers, and needs no
further library. On large datagrams in the slow mode it only equals intel-ipsec-mb. CMAC wins in one
case: large, equal datagrams in full batches on a processor without VPCLMULQDQ.

Only another MAC can go below this roofline. An AES round costs 0.18 ns per 512 bits, so AEGIS-128L
over four messages at once would take about 25 ns for 1,432 bytes on paper. It was not built:
it would save about 9 ns per bundled IMIX packet and tag, and needs four messages of similar size.

## Tests

Each backend is compared with a published vector and with OpenSSL at every size up to 2,100 bytes.
With an unmasked load of the last vector, `ReadsNothingOutsideInput` crashes. With only 8 bytes
compared, `TagComparisonDetectsEveryFlippedBit` fails.
