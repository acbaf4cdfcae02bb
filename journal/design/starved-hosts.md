# Socket routers on a host that lacks CPU time

## Problem

With 144 routers on 3 CPUs, the router lost packets at loads that f7c78c7 carried, and the 3,000-member lab collapsed at
100,000 packets/s. Longer timeouts had only made that rarer ([congestion.md](congestion.md)).

A wake-up costs as much as dozens of packets. The many workers with little traffic woke for every few packets, and so used the CPU time
that the top-level borders needed. They were also never 25 ms late themselves, so they did not notice the starvation, and took slow peers
for dead ones.

## Options

| Change | Result |
|---|---|
| A failure timeout that grows with the worker's wait for a CPU, from `schedstat` (kept) | With 450 members, the loss fell from 79-87% to 0. The lab of 144 routers still lost packets. |
| Also a pause after each pass, of 16 times that wait beyond 1 ms and at most 20 ms (kept) | See below |
| Smaller receive batches; no prefetches | No gain |
| `SCHED_BATCH` | Mostly a lower 99th percentile. Not adopted. |

These are alternating runs of `bench.congestion starved-host`, on a busy Zen 5 host. The first three rows have three runs of 6 s, and
the others five of 10 s.

| Packets/s | f7c78c7: loss | Median delay, ms | Now: loss | Median delay, ms |
|---|---|---|---|---|
| 5,000 | 0 | 48 to 62 | 0 | 64 to 75 |
| 10,000 | 0 | 80 to 122 | 0 | 80 to 84 |
| 20,000 | 0 | 88 to 206 | 0 | 86 to 101 |
| 40,000 | 0.5% to 13% | 185 to 453 | 0 | 53 to 115 |
| 70,000 | 20% to 23% | 436 to 604 | 0, 0, 0.4%, 13%, 15% | 63 to 231 |

The 3,000-member lab then lost 0 of 6 million packets at 100,000 packets/s with churn, at a 99th percentile of 1.24 s. The run before it ended
without a report, because a join found no registry leader. The [probable cause](../bugs/registry/join-finds-no-leader.md) is the join's own timeout.

## The price

The pause helps only if the routers' own wake-ups cause the wait. Beside unrelated busy processes it only adds delay. These are median
delays in milliseconds, in single runs of a `2x1x1` lab at 20,000 packets/s on 3 CPUs. No run lost a packet.

| Busy processes | f7c78c7 | Without the pause | With it |
|---|---|---|---|
| 3 | 2.0 | 2.9 | 2.6 |
| 6 | 2.9 | 5.8 | 25 |
| 12 | 5.0 | 8.7 | 48 |

A worker cannot tell from its wait who causes it. A pause that ends when it does not lower the wait is untried.

## Sockets at high rates

Eight source ports cost a socket worker 7% to 8% of its saturation, so they now start at 10 Gbit/s. In a prototype of that change, `imix`
saturated at 0.85 of f7c78c7 at ingress and at 0.89 at a border, with a flat profile. Egress had 0.96 to 1.11 before it.

Six socket routers at 2 Mpps were lossless in 5 of 14 runs and lost up to 36%. f7c78c7 was lossless in 11 of 12. In several lossy runs, page
faults of the growing retention pool took a fifth to a third of the ingress worker: a stall downstream grows the pool upstream, which stalls
that worker. A fresh page cost about 2 ms per MiB on that virtual machine. Resident memory alone did not end the loss. Idle blocks are now freed
after 4 s instead of 1 s, with weak evidence of a gain.
