# Where the time of the main job goes

The job is IMIX through DPDK routers with one worker each, one packet per frame, 50 peers and real prefixes. The machine has 32 virtual
CPUs of an AMD Zen 5, and compilers kept the other CPUs busy. A dependent load took 336 ns.

## Release 0.4.0 (1590887)

The saturation is the median (and the worst) of 9 rounds of `zanmere-bench workloads --workload wire --saturation-only`. The shares come
from 7,000 timer samples of a saturated worker (`perf record -e cpu-clock`), because the machine has no performance counters.

| | Ingress | Border | Egress |
|---|---|---|---|
| Saturation, Mpps | 2.46 (1.93) | 1.86 (1.59) | 2.27 (2.07) |
| Untagged baseline | 4.36 | 4.35 | 4.32 |
| ipsec-secgw | 1.25 | 0.88 | 1.20 |
| **Time per packet, ns** | **407** | **538** | **441** |
| Limit: memory traffic + MACs, ns | 112 + 42 | 112 + 84 | 85 + 42 |
| Time over the limit | 2.6 | 2.7 | 3.5 |
| DPDK's memif driver | 30% | 27% | 32% |
| MACs and the retention copy | 20% | 20% | 20% |
| Parsing and header checks | 11% | 11% | 14% |
| Lookup and rules | 13% | 9% | 9% |
| Next hop, records, replay window, duplicate filter | 9% | 10% | 8% |
| Applying acknowledgements | 4% | 3% | |
| Outer headers | 3% | 2% | 3% |
| The rest: timers, discards, resends, the kernel | 10% | 18% | 14% |

The memory traffic is the time of a loop that only prefetches and reads each frame and one line of its mbuf, and streams the retention
copy. A MAC takes 42 ns from the level 1 cache (`mac_benchmark`). The limit adds the two, as if they did not overlap.

A saturated worker waits for nothing but memory. Its slowest 1% of packets wait 14 to 70 ms in the receive ring. At 2 Mpps, the 99th
percentile of a border was 2 to 27 ms in five trials of 1 s, and one of them lost 13%: the worker is at its capacity, so any slow period
of the host fills the ring.

Six routers in series lost 25.6% of 2 Mpps in 22 s. Over 99% of the loss was at the first router's ring. No resend covers that ring.

One worker of a border that was offered 0.5 Mpps beside a flood of 10 Mpps lost 48% (20% to 52%, 9 trials).

## What follows

1. The driver is the largest part, and on a lab's copying links it is half of the time: [memif-driver.md](memif-driver.md).
2. A flood shares the queue of the genuine packets: [queue-secret.md](queue-secret.md).
3. The router's own stages have no single large item. Each is a few cache misses.

## After the driver and the queue secret (c48baf71)

Release and new code ran alternately, three times each, on an otherwise idle machine with 32 virtual CPUs. Each saturation is the median of the three runs,
and each run is the median of 9 rounds.

| Mpps | Ingress | Border | Egress |
|---|---|---|---|
| Release: the three runs | 2.28, 2.99, 3.13 | 1.53, 2.07, 2.00 | 2.73, 2.14, 3.21 |
| New: the three runs | 3.31, 3.44, 3.49 | 3.10, 2.77, 3.01 | 4.07, 3.43, 4.46 |
| Gain | 1.15 | 1.51 | 1.49 |
| Gain of the untagged baseline | 1.17 | 1.46 | 1.32 |
| Against ipsec-secgw: release; new | 1.56; 1.83 | 1.74; 2.55 | 1.73; 2.41 |
| New time per packet over the limit above | 291 / 154 = 1.9 | 332 / 196 = 1.7 | 246 / 127 = 1.9 |

The baseline gains about as much as the router, so this is a gain of the driver and of the card's queues. The router's own stages have not changed.
ipsec-secgw cannot use the new driver, so its ratio overstates the router's lead. The limit was measured on the busy machine.

In the following trials of 22 s, the lab had 12 CPUs, and the flood trials ran at the same time on the other 20.

| Loss, % | Release | New |
|---|---|---|
| Six routers, 2 Mpps | 0.47, 4.2, 0.44 | 0, 0, 0 |
| Six routers, 2.4 Mpps | | 0.10, 0, 0 |
| One worker of a border, 2 Mpps | | 2.8, 0, 0 |
| 4 workers, 2 Mpps beside 10 Mpps that know the streams | 9.3, 8.3, 4.8 | 0.000 in each. One trial still failed, probably for reordering. |
| 2 workers, 2 Mpps beside 10 Mpps off the path, with flow rules | | 0.43, 4.8, 0.49 |
| The same with the worker's filter only | | 24, 10, 1.1 |
| 8 workers and 1.22 million prefixes, 10 beside 10 Mpps, 12 s | | 8.0, 6.1, 12 |

Those 8 workers saturate at 11.4 to 13.5 Mpps, which is only 3.8 to 4.5 times one worker with 42,000 prefixes. With a mean size of 1,000 bytes they
saturate at 7.4 to 9.2 Mpps. The generator or the sink was the bottleneck in 3 of the first 6 trials, and in 5 of the others. The two routing tables have no more distinct prefixes.

## After full batches and the strangers' queue (1996fed70)

[border-time.md](border-time.md) has a border's stages, and what each change gains. Three alternating runs on an idle AMD EPYC with emulated flow rules:

| Loss, % | Before (75cc7479a) | After |
|---|---|---|
| 2 workers, 2 Mpps beside 10 Mpps off the path, 10 s | 0, 0, 1.9 | 0, 0, 0 |
| The same without flow rules | 0.7, 1.0, 3.6 | 0.14, 2.7, 6.8 |
| 4 workers beside a flood that knows the streams | 0, 0, 0 | 0, 0, 0. Only now does that flood reach the data queues. |
| 8 workers and 1.22 million prefixes, 10 beside 10 Mpps: a first trial of 5 s | 3.8, 8.4, 8.7 | 0, 0, 0, with up to 836 reordered packets |
| A second trial on the same router | 6.3, 6.8, 11 | 0.13, 0.16, 0.40 |

The changes of that row were not measured one by one. Keeping a flooded ring empty shows no gain without flow rules.

## With the rate controller and the failure detector (0bb8b1838)

The host was an idle AMD Zen 3 without AVX-512, so its figures do not compare with those above. [The manual](../../docs/performance.md) has the saturations and the
losses. Six DPDK routers lost none of 44 million packets in both runs. Six socket routers on 10 CPUs lost 0 and 0.011%.

`make bench-main` took 155 s. It passed at 3.04 Mpps, and lost 0.15% at 3.81. The untagged lab passed at 5.83 Mpps, with 112 ms of steal time per second, which voids the ratio of 0.52.

| Hop | Routers | Cores | Busiest worker, % | User, ns per packet | Kernel, ns | Waiting for a CPU, ns | Packets per wake-up |
|---|---|---|---|---|---|---|---|
| Ingress | 5 | 2.44 | 80 | 230 | 571 | 11 | 205 |
| Regional border | 3 | 2.58 | 88 | 328 | 519 | 1 | 474 |
| Top-level border | 3 | 2.27 | 90 | 265 | 478 | 1 | 662 |
| Top-level border | 3 | 2.53 | 85 | 283 | 548 | 1 | 435 |
| Regional border | 3 | 2.70 | 91 | 267 | 618 | 1 | 775 |
| Egress | 5 | 3.30 | 93 | 292 | 792 | 2 | 291 |

Two thirds of the time are the kernel's. The median delay was 0.84 ms and the slowest 1% took 1.9 ms, or 17 ms in the worst second of the border's failure. The busiest
worker of each hop is near its capacity while half of the CPUs are unused, so the rate follows the most loaded router.

## What stands in the way

- **A border within 1.4 times its limit.** The changes save about 24 of 435 ns, and skipping idle channels was not measured alone. The limit was 74 to 144 ns of memory traffic and
  70 ns of MACs on that machine, where the border took 240 to 435 ns. The ratio is thus still about 1.6 to 1.9. The limit and the border have never been timed in the same second, which
  this host needs. No stage outside the MACs exceeds 50 ns, so the rest needs fewer instructions and fewer arrays between the stages.
- **The first second of a trial.** One worker and 8 workers lose their packets there, and the trial then ends. A cold router grows its rings of records and probes its peers. That
  cause is a guess. The same trials now also hold and resend more packets than before the failure detector, and some reorder a few.
- **A flood without flow rules.** Filtering takes about 60 ns per frame, mostly the driver's page walk, so two workers are about 90% busy in the host's slow periods. A ring covers 2.7 ms, and a trial may lose 2.2 ms in all.
- **The lab's long tests** need idle cores, and have run only beside compilers. There, the idle check passes with 3.1% to 4.1% of a core. The six routers lose 28% of 2 Mpps,
  and the kill on vhost-user still delivers under 1 Mpps. In three alternating pairs on that overloaded host, six routers delivered 1.0 to 1.9 Mpps before the rate controller, and 0.9 to 1.5 with it.

The handoff prefetch gained 1.07 in the prototype, and has not been measured alone in the product.
