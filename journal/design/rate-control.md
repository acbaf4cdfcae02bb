# Rate control and fair queueing

This replaces the overload limiter of [congestion.md](congestion.md).

## The problem

The limiter started 1 to 4 s after an overload, because it waited for lost packets, and then for the heaviest sender to go first. Until
then the backlog sat in the bottleneck's FIFO queue: a light member lost up to 18% of its packets, and its 99th percentile of delay
was 400 to 1,700 ms. TCP never started it, and filled a busy border's buffer for good. It had 45 constants, and nine mechanisms reacted to overload.

## The design

| Part | Job |
|---|---|
| `QueueDelayEstimator` | The forward queue delay of one channel. The round trip bounds it, which removes clock drift and steps. |
| `RoundMeter` | Rates, loss and queue delay of the packets that were sent at one rate, timed by the peer's clock |
| `RateController` | Four phases: open, tracking, draining and competing |
| `FairQueue` | The backlog of one channel: deficit round robin by origin, resends first. It drops only once it has grown for 1 s, or 2 s if it is short. |
| `ArrivalMeter` | The tagged traffic that a router receives from all peers, which record 0x04 of its acknowledgements states |
| `select_action` | The one pure function that chooses a packet's next step |
| `OutgoingStream::is_overtaken` | Loss detection without a timeout, for each source port (RACK) |

An open channel costs nothing per packet, and has no slow start. The limit starts when the queue has grown in two rounds. It is then
the smoothed delivery rate times one plus a step, and the step brings the queue to a target of 1.5 ms at 1 GB/s, doubled for
each sixteenth of that rate. Heavier senders thus yield first. A sender with much excess has up to half that target. A step that the queue does not answer doubles. A
receiver now acknowledges after 4 ms once it has 32 datagrams; with the 20 ms of release 0.4.0, rounds only take longer.

A sender alone cannot tell a flood from other senders. When the queue overflows, it therefore sends at 7/8 of its deliveries for 250 ms.
If all the traffic does that, the queue drains. If not, the sender competes with all its packets, and tries again. The tries are
aligned on the peer's clock, which all its senders share.

Native TCP causes little loss, so it needs another test. A sender competes once its deliveries have fallen by an eighth, and the receiver's total
arrivals by a fifth. If other members take the capacity, that total holds. A peer whose worker is over 75% busy is exempt, because its queue is its own.

On a host that lacks CPU time, the queue of a stall ends by itself, and a limit only makes batches smaller and packets dearer. A worker that has waited
for a CPU within 4 s therefore adds up to 750 ms to the target, but only while its mean offered rate is below the peer's recent peak of deliveries.

**Why a rate, and no window.** An earlier prototype with a delay-based window failed 18 of the 501 path simulations, yielded to a flood (0.30
against 0.60 of the link), and lost 16% of a CPU-bound border's goodput. A window also stops when acknowledgements are lost, and must be
resized when the round trip changes. A rate has neither problem, but it needs the delivery rate, which is noisy. **Receiver credits** compete only where the
receiver's CPU is the limit. A prototype, in the simulation only, had the same goodput and mostly a shorter delay (below). Credits were not built:
version 4 needs a controller in the sender anyway, so they would be a second one. The receiver's total gives that controller the one fact that it lacked.

## What failed

| Attempt | Result |
|---|---|
| Start a limit at any delay above the target | Each rise of the round trip started one, at the rate from before a load step. Up to 13,684 packets lost. The queue must *grow*. |
| Defend 0.9 of the deliveries without a limit, by raising the rate | Right beside a flood. But the shares that four senders measured at different times added up to more than the link, and they kept its queue full for good. |
| Compete whenever the queue does not fall | The batches of a CPU-bound receiver make one round's rate vary by 25%. False alarms filled a deep queue: 334 to 524 ms. A sender now competes only after a loss. |
| End a drain after a number of rounds | The first sender that gave up spoiled the drain of the others. Drains end at an aligned time. |
| Take a delay that two reductions leave unchanged for a longer path | A small sender cannot move a shared queue. It raised its base delay, and starved the others (2,549 light packets lost). A short or uneven delay must now last 2 s, and an overflow revokes the decision. |
| Keep the sign of each step near the target | It ended a standstill at a path exactly as long as the target, but locked small senders at the lowest rate. Only increases keep their sign. |
| Count every missing datagram as congestion | A falling MTU, and jumbo packets at 15% loss, looked like a full link. |
| End the limit in the first round without a backlog | The other channels at once diverted their excess to the open one. |
| Lower the capacity after each round | A sender that was descheduled measured a third of it. Real border: goodput 0.90 to 0.91. Without such rounds: 0.96 to 0.997. |
| Reduce by 1/8 in the first round | The queue of a real border reached 60 to 128 ms, and took up to 380 ms to drain. The first step now predicts the queue. |
| Lowest rate of 200 or 64 packets/s | Twelve channels at 200 nearly fill a link of 4,000 packets/s. At 64, a light member exceeds its part of a starved channel. |
| No allowance for a lack of CPU time | 144 routers on 3 CPUs at 100,000 packets/s lost 3.6%, against 0 with the limiter. With the allowance: 0. |
| An allowance only while the worker waits | 18 workers on 10 CPUs at 2 Mpps lost 18%: only a few samples in a second show the wait. Remembered for 4 s: 0.1% and 4%. |
| An allowance whatever the offered rate | A real overload on a busy host then had a target of 500 ms. The light member's p99 was 1.1 s, and it lost 13,000 packets. |
| Compete when the queue stays above twice the target | Real TCP, eight connections: 5% to 41% of the link. But TCP in a buffer of 10 ms never reaches that delay, and left 0.05 of 0.55. |
| Compete when the own deliveries have fallen by a third, or by half | Right beside TCP. But 27 channels on three links took each other for TCP in 6 and 3 of 10 seeds. With the receiver's total: 0 of 10. |
| End a drain after 125 ms without loss | It helps senders whose rates just fill the link, but a flood of 0.4 passed the test by chance. Senders with much excess now drain deeper. |
| Smooth gains like losses | A sender at half of its part needed over 2 s to regain it, and dropped packets meanwhile. |
| Hold an overload for 2 s | Drains come every 2 s, so their backlogs were dropped for ever after the congestion had ended. |
| Skip a member's sibling only for a resend to a limited channel | `LongQueue` failed with 12 of 20 seeds. The sibling's channel is too sparse for a limit, and three timeouts of 630 ms outlast a stamp. With a long queue or heavy loss as further triggers: 1 of 20. |
| Delete the spacing of late resends | Seven simulations fail, so it stays. |

## Deleted mechanisms and their tests

The limiter, the origin scheduler, class losses, reported losses, the excess offloader, the resend budget, both queues of deferred
resends, the yielding to resends, and the copy to two borders after a failure. Every test of behaviour keeps its limits. Three open bugs
have become ordinary tests. These unit tests inspected deleted code:

| Test | Successor |
|---|---|
| `AdmitsEverythingOnceAPeerThatRefusedAllPacketsHasRecovered` | `PeerThatAnswersOnlyProbesIsNotLimitedAfterItsRepair`, `LostLeaseTest` |
| `AdmitsEverythingWhileTheBudgetCoversTheLoss` | `BusyBorderTest`, `RandomLossOnTheOnlyPathStartsNoLimit` |
| `LightSenderOutgrowsItsLimitBesideAStandingQueue`, `LossEndsAfterALightSenderHasRegainedItsPart` | `IsolationTest` with `FirstLinkWithLargeLightSender`, now also from the first packet on |
| `LossEndsSoonAfterTheOtherSendersHaveLimits` | `IsolationTest` with `FirstLinkWithFourHeavySenders` and `ThreeLaterLinks` |
| `StandingQueueWithoutADeficitDropsNothing`, `UnevenDeliveriesDoNotMakeAQueueLookTooLong` | `DrainingQueueLosesNothing`, `FairQueueTest.ShrinkingBacklogLosesNothing` |
| `UnreportedLossAtAnAnsweringPeerKeepsTheQueueBounded` | `IsolationTest` with `FirstBorderWithDeepQueue`, `OnsetTest` |
| `DividesTheLimitWithMaxMinFairness` | `FairQueueTest` |
| `OnlyBestEffortCanBeUnaffected` | `PolicedTrafficClassCostsOtherClassesNothing`, `PreferredClassTest` |

`test_differential.py` now accepts the DSCP value 0 for a resent packet, which replaces the class losses. `EndpointThatNeverAcknowledgesGetsOnlyProbes`
runs at version 4, because version 5 also sends such an endpoint the nonce. All other path simulations ran at version 1, and now run at the newest.

A second developer (a model) checked, by reading, that the list has every deleted test and that each successor exists.
Three other tests had become weaker, and are [strict again](../testing/paths-and-peering.md#review-of-changed-tests).

## Measurements of the first version

These precede the receiver's total and the allowance for stalls.

**Real borders**, on an idle 32-core machine: the limiter and this design alternately, five benchmarks at a time on separate CPUs. There are two runs
of each, because the first of three pairs timed out. The host withheld much CPU time in all but this design's second run.

| Benchmark | Limiter | Rate control |
|---|---|---|
| Onset: the light member's p99, in full queues | 10 to 62 | 0.36 to 1.41 |
| Onset: light packets lost, worst case | 987 | 34, 0 |
| Overloaded border: light loss at the onset | 5.2%, 6.6% | 0, 0 |
| Overloaded border: worst p99 | 44, 50 ms | **113**, 41 ms |
| Starved host: loss at 40, 70 and 100 kpps | 0 | **0.009%, 3.9%, 5.9%; 0, 0, 0.77%** |
| Tagged TCP's share beside native TCP, 1 connection | 66%, 37% | **30%, 30%** |
| The same with 8 connections | 36%, 39% | **27%, 14%** |
| Tagged against native delivery beside a flood (two cases) | 0.96, 0.96; 0.98, 0.97 | 0.995, **0.93**; 1.04, **0.93** |
| Six DPDK routers, 4.5 Mpps requested (the generator's rate varied) | 2.02, 1.96 Mpps | **1.66**, 2.55 Mpps |
| Their resends | 2.27, 0.71 million | 0.25 million, 0 |

**Simulation.** 2 of 538 tests fail with seed 0: `LightSenderLosesNothingBeforeTheLimitStarts/FirstLinkWithLargeLightSender` and
`LimitEndsWithinEightSeconds/2` (which passes with 20 new seeds). Failures with seeds 8000 to 8019: `LongQueue` 12 (the limiter: 14%), `LargeRise` 6 (92%),
`Flood500` 2, and `Flood40`, `ThreeLaterLinks` and `LowCapacity2` 1 each.

| The light member's p99 at the onset, and later (one run each) | Rate control | With receiver credits |
|---|---|---|
| One heavy sender into a CPU-bound border | 7, 6 ms | 4, 4 ms |
| Seven heavy senders, seed 0 | 66, 19 ms | 38, 7 ms |
| Seven heavy senders, seed 1 | 748, 21 ms (2,639 lost) | 7, 55 ms |
| 27 channels | 36, 16 ms | 16, 24 ms |

## Measurements of the present version

The host was shared. "Free CPUs" means that no other program ran on the benchmark's CPUs.

| Benchmark | Limiter | Rate control |
|---|---|---|
| Onset at three times the capacity, free CPUs, one run: goodput | | 0.97 to 0.995 |
| The same: light packets lost; their p99, in full queues of 20 ms | up to 987; 10 to 62 | 0; 0.36 to 1.01 |
| The same beside compilers, four runs of earlier commits, CPU-bound border | not run | **goodput 0.65 to 0.88; up to 17,837 light packets lost** |
| 144 routers on 3 CPUs at up to 74,000 packets/s: loss | 0 | 0 |
| Tagged TCP's share, 1 connection; 8 connections | 63%, 35%; 38% | 64%, 25%; 42%, 49% |
| Six DPDK routers, offered 3.8 and 3.1 Mpps, one run: delivered; resends | 0.9 Mpps; 5.9 million (0.4.0) | 2.3 Mpps; 0 |
| Six socket routers with 18 workers on 10 free CPUs, 2 Mpps: loss | 0.02% to 0.13% | **17%, 19%** |

In the DPDK run, the excess was lost before the first router, and no limit dropped a packet. It shows no collapse, but not the controller's goodput.

Failing seeds of 9000 to 9019, with the arrivals' threshold still at seven eighths. The limiter's figures are of 100 other seeds.

| Simulation | Limiter | Rate control |
|---|---|---|
| Light sender while the capacity falls; behind a policer | 100%; 52% | 0; 0 |
| Large rise of round trips | 92% | 5 of 20 |
| Random loss on a very long link | 50% | 9 of 20 |
| `LongQueue` | 14% | 3 of 20 |
| `LastLinkBehindThreeBorders`, `CapOnOneSide`, `LowCapacity2` | 6%, 2%, 1% | 1 of 20 each |
| `Flood40` | not counted | 1 of 20 |
| `FirstLinkWithLargeLightSender` | 1% | 6 of 20, and 0 with the present threshold |
| The ten other cases of `test_path_known_issues.py` | up to 13% | 0 |

## On an idle machine

These are three alternating runs of the finished controller and release 0.4.0, on an AMD Zen 3 with 32 CPUs and under 0.5 s of steal time in each.
The first two rows include the gains of the packet path.

| Case | 0.4.0 | Now |
|---|---|---|
| Six socket routers on 10 CPUs: loss at 2 Mpps for 22 s | 3.5%, 19.6%, 11.8% | 0, 0.0095%, 0.021% |
| Six DPDK routers: the same | 0.42%, 1.21%, 0.50% | 0, 0, 0 |
| A sudden load of three times a link's or a border's capacity, at the first and at a later hop: goodput | Not run | 0.996 to 0.998 |
| The light member's loss in those, and its worst 99th percentile in full queues of 20 ms | Not run | 0, and 0.49 to 0.53 |

The loss of 17% and 19% below thus did not occur here. Those runs shared their machine with other work.

## Failing seeds

Both columns count the seeds 7000 to 7099, the second after [the fixes for stalls and sparse senders](stalls-and-full-queues.md).

| Simulation | Limiter | Now |
|---|---|---|
| Light sender while the capacity falls; behind a policer | 100; 52 | 0; 0 |
| Large rise of round trips | 92 | 22, but up to 667 packets instead of 190 |
| Random loss on a very long link | 50 | 41 |
| `LongQueue` | 14 | 12 |
| Flows of half a border's capacity | 11 | 0 |
| The three cases of a limit that outlasts its congestion | 13, 6, 2 | 0 |
| `LastLinkBehindThreeBorders` | 6 | 4 |
| `CappedLink80`, `LowCapacity2` | 1, 1 | 1, 1 |
| The five other cases | 1 to 4 | 0 |

## What remains

- [The allowance for stalls costs delay and resends](stalls-and-full-queues.md#what-it-costs), and a nearly full host still loses up to 4%.
- One limited router sends all packets of its route through the dispatcher and a copy, which costs about 60% more on DPDK. A limited channel without a backlog should keep the fast path.
- The tables of floods and starved hosts in `docs/congestion.md` still have the limiter's figures.
- Not measured: a congested reverse path on real links, and a bottleneck shared with a sender of 0.4.0.
- Light senders that together use most of a link start at their proportional share, and need about a second to regain the rest.
- Split packets keep their DSCP value in a backlog.
- `src/path` has about 9,700 lines, against 8,426 in 0.4.0. No ablation has been run on this design. The heavy-loss offload, the pacing of the wait queue and the failover queue may duplicate the rate limit.
