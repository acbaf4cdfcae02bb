# `make bench-main`

## Problem

The other benchmarks load one router, or a lab at a fixed rate. None gave the lossless rate of six hops under a flood, changes and a failure.

## Design

- **Sockets, not DPDK.** A failure needs three borders at each of four levels. Their polling workers and the members' would take 20 cores and root.
- **The baseline is the same lab.** `untagged-lab` takes over the endpoints of the killed routers, with their ports, workers, bundling and next
  hops. It gets no flood and no failure, because it could survive neither. The ratio therefore includes the cost of both.
- **Six trials of 3 s select the rate**, and one of 22 s must confirm it. Each tagged trial kills the busiest top-level border. A failed confirmation is
  repeated at 80%. A wrong delivery in any trial ends the run.
- **A joining member sends only probes**, to a member outside the load. They measure when the join and the removal take effect.
- **The time table comes from `/proc`**, so it needs no profiler. The load shares the host, so the CPU time per packet is reported beside the rate.

## First result

One run took 156 s on 32 CPUs of an AMD EPYC. The hypervisor withheld 2.0 and 1.0 CPUs during the two trials, so the method counts both as void. The
generator had one thread per 1.5 Mpps and was the limit of the baseline.

| | Rate, Mpps | Lost | Median, ms | 99th percentile | Longest | CPU ns per packet |
|---|---|---|---|---|---|---|
| Tagged, beside 3.0 Mpps of spoofed packets | 3.04; 3.8 lost 1.3% | 0 of 67 million | 1.9 | 58 | 197 | 4,863 |
| Untagged | At least 3.46 | 0 of 76 million | 1.0 | 5.1 | 23 | 3,270 |

| Hop | Cores | Busiest worker | User ns per packet | Kernel ns per packet |
|---|---|---|---|---|
| Ingress | 2.5 | 83% | 252 | 561 |
| Regional border | 2.5 | 85% | 336 | 497 |
| Top-level border | 2.2 | 86% | 274 | 431 |
| Top-level border | 2.3 | 76% | 289 | 452 |
| Regional border | 2.5 | 85% | 291 | 519 |
| Egress | 2.9 | 90% | 305 | 648 |

Workers waited under 10 ns per packet for a CPU. The join took effect after 0.13 s, and the removal after 0.04 s. The killed border had 39% of the
traffic, and the 99th percentile of the worst second around its failure was 115 ms.
