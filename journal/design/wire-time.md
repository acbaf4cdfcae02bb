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

## The loss in the first second

One worker of a border lost 4% to 33% of its first 1 to 2 s at 2 Mpps, and far less in later trials. The guesses were page faults, growing rings and the rate controller. All were wrong.
A probe printed the time per packet for each 100 ms on an idle Zen 3. It showed 500 to 780 ns for about a second, with no page fault, and then 300.

A border is unready for its first 3 s. An unready border passed each packet to the dispatcher, which looked it up again and copied it, in case it had missed the switch time of a transfer.
The same held during a shutdown, and while a lease renewal was overdue, so **an outage of the registry halved a border's capacity**. The check now applies only if the table has a transfer.
After that, 8 of 8 cold starts lost nothing. A busy host had hidden the cause, because its own noise is as large.

Two smaller causes turned up:

- The memory for waiting packets was not mapped in advance. On the busy host, its page faults took up to a fifth of a worker that was behind. A quarter of the resident memory now belongs to it. This was not measured alone.
- The benchmark's address plans included 6to4 prefixes. The router rightly dropped their random sources, which counted as up to 0.013% of loss.

## Release 0.5.0 (2c706f5ea)

The host was an idle Zen 3, with real prefixes. [The manual](../../docs/performance.md) has the saturations. Each trial lasts 22 s, or ends a second after it has lost too much.

| Loss, % | Trials |
|---|---|
| Each role with one worker at 2 Mpps, the three side by side | 0 in all 15. A border's slowest 1% took 0.14 to 0.18 ms. |
| Six DPDK routers alone (05f732e94) | 0 in all 5 |
| Six socket routers alone on 10 CPUs (05f732e94) | 0.020, 0.043, 0, 0.003, 0 |
| Six DPDK routers, beside the next row's lab | 0.46, 0.021, 0, 0.18, 0. All of it was at the first ring. |
| Six socket routers on 10 CPUs, beside the previous row's lab | 0.97, 0.046, 0, 0.017, 0.040 |
| The same two with 0.4.0, on another such host | 46, 39, 42; and 30, 13, 25 |
| 2 workers beside a flood off the path; 4 beside one that knows the streams | 0 in all 10 |
| The first of those without flow rules | 11.5 in the first second, 0, 0.004 |
| 8 workers, 10 beside 10 Mpps | 0.038, 0.088, 0.045, 0.27, 0.12, after 9, 4, 7, 2 and 10 s |

`make bench-main` took 157 s. It passed at 3.81 Mpps, and lost 6.4% at 4.15. That trial had 1.1 s of steal time per second over 32 CPUs, which voids it by the method, although it lost nothing.
The untagged lab passed at 4.90 Mpps and lost 0.19% at 6.13, so the printed ratio of 0.78 is too high. The ratio of the CPU times is 0.64.

| Hop | Routers | Cores | Busiest worker, % | User, ns per packet | Kernel, ns | Waiting for a CPU, ns | Packets per wake-up |
|---|---|---|---|---|---|---|---|
| Ingress | 5 | 2.82 | 91 | 250 | 491 | 8 | 344 |
| Regional border | 3 | 2.79 | 94 | 324 | 409 | 2 | 1,419 |
| Top-level border | 3 | 2.33 | 92 | 267 | 345 | 3 | 1,509 |
| Top-level border | 3 | 2.49 | 85 | 284 | 370 | 4 | 818 |
| Regional border | 3 | 2.68 | 91 | 283 | 420 | 3 | 1,408 |
| Egress | 5 | 3.21 | 95 | 293 | 551 | 5 | 474 |

A packet takes 4.3 us of CPU time in six hops, against the untagged lab's 2.75, and 60% of it is the kernel's. The median delay was 1.5 ms. The slowest 1% took 15 ms, or 36 ms in the worst
second of the border's failure. They wait at the busiest worker of each hop, which is near its capacity while the others idle.

## What stands in the way

- **A border within 1.4 times its limit.** It is at 1.47 and 1.59 on idle hosts, and the variants tried last gained at most 2.6% each ([border-time.md](border-time.md)).
- **Six socket routers on 10 CPUs** pass 3 of 5 trials. The two others lost 9,000 and 19,000 of 44 million packets, and where they did was not traced.
- **8 workers at 10 beside 10 Mpps.** The generator, the flood and the sink take the other 24 virtual CPUs, so each worker probably shares a core. A frame then takes 530 to 790 ns instead of 300,
  and a packet may take 800. The slowest worker falls behind for longer than its 30 ms of buffers. With generated prefixes and no flood, the 8 saturate at 12.7 Mpps. The MACs have 21% of their samples, the lookups 14%, receiving 15%, and acknowledgements with their timers 8%.
- **A flood without flow rules.** Two workers need about 62% of their time. Once one has a backlog, it is 95% busy and needs 0.7 s to catch up on 30 ms. A slow period of the host in that state loses packets.
  A frame in the backlog is loaded twice, but that explains only a part of the difference.
- **Overload without a queue for acknowledgements.** Four routers on vhost-user lost nothing of 1 Mpps. Offered 2 Mpps, they delivered 0.35 and 0.76, up to 3 s late, with 7 million resends for 12 million packets.
  Release 0.4.0 delivered 0.31. On memif, which has that queue, they delivered 1.7 of 2.3 Mpps. All of these ran beside compilers, and the missing queue as the cause is a guess.
- **The lab's long tests** have run only beside compilers. On 12 CPUs there, six routers lost 0.21% of 2 Mpps, and idled at 3.6% of a core. The kill on vhost-user fails through the previous item.

The handoff prefetch gained 1.07 in the prototype, and has not been measured alone in the product.
