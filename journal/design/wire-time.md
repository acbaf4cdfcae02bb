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

## What stands in the way

- **A border within 1.4 times its limit** needs 274 ns. A profile of the saturated worker on the busy machine is flat: MACs 24%, the driver 17%, next hop
  and records 9%, parsing and header checks 10%, lookups 7%, acknowledgements and timers 8%. One instruction has 11%, the driver's prefetch of the next mbuf.
  No other has 2%. Sampling suggests that it waits for a page walk, so the next step is to spread those prefetches over the MAC loop.
- **The off-path flood** still costs genuine packets, even with flow rules. The suspected cause is that each poll of the default queue yields a batch of four frames.
  The worker prefetches one batch ahead, so the data batch after it is prefetched during almost no work. Without rules, a ring of 16,384 frames also covers only 2.7 ms of a stall.
- **8 workers** have not been profiled. The shared buffer pool, the larger table and the memory traffic of 24 load threads are the candidates.
- **The lab's long tests.** Six routers lost none of 44 million packets during a seed change, against 57% for the release in the same test. The test then
  failed, because an idle router took 5.1% to 5.7% of a core, and its limit is 5%. Killing a border at 2 Mpps on vhost-user, or at 3 Mpps on memif, loses 59% and 72%
  (release: 65% and 74%), with delays of seconds.

The handoff prefetch gained 1.07 in the prototype, and has not been measured alone in the product.
