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
