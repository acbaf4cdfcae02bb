# Sparse traffic on sockets

## Problem

In a federation, most routers see a few packets per second, so each packet is a batch of its own. The target is 150,000 packets/s through the lab
of 3,000 members on 24 CPUs, with churn and as many spoofed packets.

## Result

One run of 32 s each, on an idle virtual machine with 32 CPUs of an AMD EPYC (`bench.scale --churn 32 --rate 150000 --node-cpus 0-23`):

| Build | Lost | Cores, with the load | Median delay | 99th percentile |
|---|---|---|---|---|
| 0.4.0 | 0 of 4.8 million | 26.2 | 71 ms | 0.9 s |
| 0.5.0 with `epoll`, and two joins with new addresses | 0 of 4.8 million | 26.3 | 80 ms | 1.7 s |

With the rate controller (e5e4e4e40), three alternating runs on an idle Zen 3 gave:

| Build | Lost packets | Cores | Median delay, ms | 99th percentile, s |
|---|---|---|---|---|
| 0.4.0 | 3, 0, 0 | 25.6 to 26.1 | 52, 55, 53 | 1.4, 0.46, 0.52 |
| 0.5.0 | 0, 0, 0 | 25.7 to 26.1 | 71, 59, 57 | 1.1, 0.38, 0.36 |

One further run lost 0.89%, and 15% of its worst second. It had a slightly earlier commit and a timing probe in each worker, and its cause is unknown.

So both reach the rate on this host, with no CPU time to spare, and **sparse traffic has not become cheaper**. 200,000 packets/s were not tried.

## Where the time goes

A lab of `--shape 3x3x42` on 3 CPUs has the same members and packets per CPU at 19,000 packets/s. It ran on a busy machine.

| Packets/s | Members: us per packet | Their wake-ups per packet | Borders: us per packet | Their wake-ups | Median delay |
|---|---|---|---|---|---|
| 5,000 | 279 | 2.6 | 163 | 0.88 | 30 ms |
| 19,000 | 107 | 1.0 | 30 | 0.08 | 210 ms |

**A member's wake-up costs about 105 us at either rate**, so the time follows the wake-ups and not the packets. The two members of a path take
three quarters of it, and the four borders little, because the [pause](starved-hosts.md) batches their work. The profile at 5,000 packets/s is flat, as
it is for cold caches and page tables. No function of the router has over 2.6%.

| Work | Share of all CPU time |
|---|---|
| `sendmmsg`, with waking the receiver | 21% |
| `poll`, with the context switch | 14% |
| `recvmmsg` | 4% |
| The pause, and reading `schedstat` | 3% |
| The workers' own code | 26% |
| Control threads, replicas and the rest | 19% |
| Idle | 13% |

## Options

| Option | Result |
|---|---|
| `epoll` instead of `poll` | Members took 105, 103, 107 and 105 us against 106, 106, 111 and 108, in four alternating pairs. Not kept: 3% is near the noise, and each replaced TUN device needs a new registration. |
| Acknowledgements inside data datagrams | Not built. A member with 50 packets/s and three borders has data for the same border within 20 ms in under a third of the cases, and waiting for it costs a timer's wake-up. |
| Acknowledgements that wake nobody | A prototype saves a fifth of the workers' time (see below). |
| `io_uring` | Not built. It saves system calls and no wake-up. |

## Acknowledgements that wake nobody

A lab of `--shape 2x2x10` at 1,600 packets/s sends 8.5 datagrams per packet, and half of them are acknowledgements. A wake-up already makes only the necessary
system calls: `poll`, one `recvmmsg`, and one `sendmmsg` per socket. The read of `schedstat` follows about one wake-up in four.

In the prototype, a worker whose next deadline is under 70 ms away does not wait for its socket of acknowledgements. It reads that socket when it wakes for another reason, and at
the latest 5 ms before the deadline. Three alternating pairs on a busy machine, per packet:

| | Members: us | Their wake-ups | Borders: us | Their wake-ups |
|---|---|---|---|---|
| Today | 313 to 343 | 3.0 | 461 to 535 | 4.7 to 5.0 |
| Prototype | 227 to 309 | 2.5 to 2.7 | 308 to 427 | 3.3 to 3.4 |

It is not in the product, because each round trip then includes the sleep. The timeouts, the failure detector and the rate controller would all need the kernel's arrival
time of each acknowledgement. Polls, nonces and signals share the socket, and would wait too.

## What remains

A real router has its host to itself, so its caches are warm and these wake-ups cost it little. The next step is to measure one router on its own CPU
with hundreds of sparse peers. For the lab, only fewer cold pages per wake-up can help, such as one section for the worker's hot code.
