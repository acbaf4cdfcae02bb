# Congestion is not failure

## Problem

[Recovery](recovery.md) read every loss and every silence as a failure. `bench.congestion` shows what that cost.
[congestion.md](../../docs/congestion.md) has its method. Runs are on different virtual machines, so only large differences count.

| Case | f7c78c7 | 68a0863 | Now |
|---|---|---|---|
| Overloaded first border: light member's loss; worst 99th percentile | 60%; 621 ms | 40%; 1,275 ms | 0; 46 ms |
| Overloaded later border | not run | 45%; 1,778 ms | 0; 46 ms |
| Overloaded first link | 0.1%; 21 ms | 0; 197 ms | 0; 17 ms |
| Dead member: the others' loss | 0 | 5.9% | 0 |
| Reverse flood of five times the link: packets lost; longest delay | 0; 13 ms | 73,490; 1,544 ms | 0; 31 ms |
| Bursts: 99th percentile | 4.6 to 6.2 ms | 11 and 25 ms | 11 ms |
| 144 routers on 3 CPUs at 40,000 packets/s: loss | 0 | 46% | 0 in 6 runs, before the last two changes below |
| The same at 70,000: runs without loss | 8 of 9 | 0 of 1, with 44% loss | 5 of 9 |
| Those runs' median delay; 99th percentile | 49; 302 ms | 755; 3,490 ms | 66; 1,342 ms |

## The limit

Only the sender can tell members apart before the bottleneck. A prototype had shown that fair dropping at the receiver
leaves 57% goodput, and that resend priority alone leaves 9% to 57% loss.

**Who yields.** A sender cannot tell native traffic from other senders' light members. But those members resend, so they
already get their packets through while the heavy sender is unlimited. The limit therefore preserves seven eighths of
the unlimited deliveries. That ends an overload, and gives little to a flood. The prototype instead tried a limit, gave
up at a floor, and synchronized its retries by the peer's clock.

**Who is heavy.** The prototype reserved 10 fixed bits of the stamp, so a collision was permanent. The top 14 bits of the
plain counter change every 262,144 packets, and 68a0863 sends them too. That needs a dropper with a short memory, which
fair queueing's virtual time provides without decay.

What failed in the path simulation:

| Design | Result | Replacement |
|---|---|---|
| One limit for all routers of a participant | 62% to 74% goodput on three links, since the fullest bounded all | One limit per router: 95% |
| Raising the limit until packets are lost | 99th percentile of 198 ms | No increase at a queue of 5 ms: mostly 19 ms |
| A resend reserve of 16,384 packets for members | The heavy member's resends were four times its traffic, and the light one limited itself | 4,096 |
| No bound on a lossless queue before the limit starts | Datagrams expired in it: 13% to 63% goodput | A bound of 750 ms: 100% |
| Starting the limit at that bound | Light senders started too, and lost half of their packets | The bound only drops |
| Lifting the limit when deliveries fall by a quarter | Workers that share a link lifted theirs in turn, without end | The limit rises instead |
| Letting a standing queue age into `min_rtt` | Flows left the border in mid-measurement: 5 of 6 runs failed | No ageing at weight 0: 0 of 5 |

## Slow peers

The collapse of large labs is bistable. A false timeout causes resends, rewinds, relays and probes, and those cause the
next false timeouts. With 750 members on 6 CPUs, 68a0863 lost 56% of a first load of 10,000 packets/s, then nothing at
18,000, and 71% at 40,000. The former rule needed three false timeouts per peer, and added at most 270 ms.

Each row includes those above it. The load is 70,000 packets/s on 144 routers and 3 CPUs.

| Change | Loss | Resends |
|---|---|---|
| Timeout of 4 times the second longest silence, after lower loads | 55% | 59% |
| 8 times, with a longer memory | 15% | 2% |
| One source port for a late peer | 0 in 2 runs | under 1% |
| The same as the first load of a new lab | 5% to 52% in 6 runs | 22% to 99% |
| A grace of 4 times the worker's own lateness | 0 to 4% in 6 runs | up to 10% |
| No rewinds, and a timeout of 750 ms, while the worker is late; no queue bound during stalls | 0 to 9%; none in 3 of 8 runs | 1% to 37% |
| A late worker ignores distance | up to 0.3%; none in 6 of 8 runs | up to 6% |

The final nine runs of the last row's code were worse, as the first table shows, so the collapse is rarer but not gone. The lab
of 750 members also lost 22% of a first load of 25,000 packets/s. It then carried 40,000 with a 99th percentile of 59 ms,
where f7c78c7 has 520 ms. A first load meets peers without measurements, and starts an MTU search on every channel. Which
of those matters was not isolated.

Tried and not kept:

- **Not waking a worker for acknowledgements.** At 5,000 packets/s, that lab used 2.1 cores instead of 2.6. It did not
  prevent a collapse, and it makes round trips wrong unless the kernel timestamps each acknowledgement.
- **One source port always.** Bursts then have a 99th percentile of 4.3 ms instead of 11, as in f7c78c7. Eight ports
  divide each batch into eight times as many datagrams, but they spread the traffic over equal-cost links.
- **A stall threshold of 10 ms, and no load shedding while late.** Neither was distinguishable from noise.

## The MTU search

A queue that counts bytes drops large probes first, so a small control probe proves nothing. The search instead counts
how many probes a path loses before it carries one. With only two paths per channel, that estimate still gave false
reports in simulation, so a lossy path verifies its result 64 times. Data keeps its size while a size is merely doubted.
Fragments had lowered goodput beside a flood to 72% to 85% of native traffic's.

## The second round

The column "Now" above describes the first round. These changes followed.

| Finding in the simulation | Change | Failing seeds |
|---|---|---|
| On a long link, the limit overshot by 4% and fell by 1% per interval | At a queue, it falls to 99% of the deliveries | From 13 of 15 to 0 of 10 |
| A queue of 5 ms never reached the target of 5 ms | The target is half of the full queue, from 2 to 5 ms | From 2 of 10 to 0 of 20 |
| Behind a queue of 400 ms, the limit doubled five times before any effect showed | An interval includes the current round trip | From 2 of 15 to 0 of 10 |
| At seven times the capacity, no MTU probe passed. Data was split, and 1% of the capacity arrived whole | Lost data of a size that still passes counts as random loss | From 4 of 10 to 0 of 12 |
| A queue bound of 750 ms let datagrams expire between clocks 800 ms apart | 650 ms | From 2 of 40 to 0 of 40 |
| Limited borders looked idle to the load shedder, so one of three stayed half used | A limit that drops counts as full utilization | From 3 of 20 to 1 of 30 |

**A light sender's own limit.** In one of four runs of `overloaded-border`, the light member lost 28% throughout. Its counters were
not recorded. A unit test shows one way to get that figure: the light sender starts a limit during the onset, and the heavy one's standing queue
of 27 ms then forbids every increase. A sender that offers less than 1.5 times its limit now tolerates up to 50 ms. The next 18 runs lost
nothing after the onset. Tolerating 50 ms regardless of the queue's length raised the delay behind short queues in 3 of 20 seeds.

**Floods.** Beside a flood of 0.7 of the link, tagged traffic got this part of native traffic's rate, on three machines:

| Limit | Part |
|---|---|
| None | 1.03 to 1.04 |
| Seven eighths of the unlimited rate | 0.92 to 0.96, and 0.83 in a fourth run |
| The same for at most 3 s instead of 8 | 0.83 to 0.94 |
| 94% of the unlimited rate (kept) | 0.94 to 0.99 |

**Source ports.** One port per channel lowers the bursts' 99th percentile from 10, 12 and 22 ms to 5, 7 and 10 ms. Two ports gave
5, 8 and 8 ms. Spreading is useful only at rates that can fill a link, so it now starts at 1 Gbit/s, which is a setting. That replaced
the rule that gave a late peer one port. The worst of seven bursts still has about 30 ms, where f7c78c7 has 5 to 15. Its cause was not found.
In the final runs, the typical burst had 5.9, 6.9 and 7.7 ms, and under f7c78c7 4.9, 5.9 and 7.1 ms.

**Starved hosts.** These machines were slower than those of the first round. At 70,000 packets/s, f7c78c7 was lossless in 5 of 9 runs and
lost up to 7%. This code was lossless in 3 of 9 and lost up to 40%. At 40,000, both were lossless in all 9, with about equal delays.

All 144 workers get an equal part of the CPUs, and the top-level borders need all of theirs. Their profile is flat: 60% is the
kernel, and the largest function of recovery is the rebuilding of the selection, at 3%. Once their queues reach 1.5 s,
datagrams expire, and the resends deepen the loss. Tried at 55,000 or 60,000 packets/s, and not kept:

| Experiment | Loss in each run |
|---|---|
| Eight ports, as before | 0, 0, 23%, 45%, 54%, 68% |
| No timeout before 1.5 s, which bounds what any better timeout could gain | 0, 0, 0, 0.003%, 10%, 44% |
| No rewinds | 0, 0.2%, 1.5%, 12% |
| One port, deferred rewinds (kept) | 0 in 7 of 18; up to 33% |
| The same, and a resend after a queue of 600 ms costs 8 times the budget | 0 in 2 of 8; up to 29% |

[starved-hosts.md](starved-hosts.md) has the later fix.

## The third round

Traces of the limiter on failing seeds showed three more causes.

| Finding in the simulation | Change | Failing seeds |
|---|---|---|
| Each of six senders raised its limit while the others had none. All then fell by 6% per interval, which took 3 s. | A decrease counts twice. | From 2 of 64 to 0 of 176 |
| A sender's deliveries alternated with those of others, so their mean made a queue of 400 ms look like 650 ms | The bound uses the peak rate. | From 3 of 64 to 2 of 160 |
| A heavy sender held 94% of a rate that included what it had displaced of a sender with 30% of the link. The congestion lasted, and that sender limited itself. | It holds 90% while under 15% is lost. | From 5 of 160 to 0 of 320 |

For the last row we first let heavy senders yield further once the congestion had ended. That changed nothing (5 of 160), because it never ended.

## What remains

In about 1 of 30 seeds, three overloaded first links reach only 87% to 90% goodput, because the flows leave the one link that has no limit yet.
Before the last change, 11 of 9,408 runs of the whole path simulation failed on seeds outside CI's, and four of those were of its kind.
A modified router can forge origins. Its first border could bound their number, but only with work for every packet.
