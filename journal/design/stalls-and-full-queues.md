# Rate control between stalling workers, and with many sparse senders

The [rate controller](rate-control.md) passed its simulations, and then collapsed twice on separate hosts.

## Workers that stall

**The problem.** [3,000 members](full-size.md) lost 44% at 600,000 packets/s, where release 0.4.0 lost 0.0008%. A profile and a simulation with paused routers found four causes.

| Cause | Evidence | Change |
|---|---|---|
| `FairQueue` visited all origins for each poll and each drop. | Half of a border's worker, with 3,000 origins | One scan every 10 ms, and at most 2,048 drops in a poll |
| The token bucket held 5 ms. A worker that runs every 20 ms could thus send a quarter of its limit, and its backlog kept the limit alive. | Simulated goodput of 0.25 | `StallMeter`. The bucket covers the longest recent stall. Rounds and both targets cover twice that. The goodput is 1.00. |
| Each burst above 20 ms prolonged an overload. | Found by reading | An overload ends once the queue has been empty for 40 ms. |
| Jitter counted as a change of the queue, so no longer path was accepted. | An independent tester (a model): 40 ms of jitter lost 4% on a link that was 35% used. | A change must exceed twice the jitter. 0 of 12 seeds lose, and 1 of 12 with 100 ms. |

The first two sustained each other: the scans made the worker late. With those two changes, and no relays or copies behind a queue, on the same 60 hosts, of which two were stopped for 45% of the time:

| Loss, one run each | 450,000 packets/s | 600,000 | 800,000 |
|---|---|---|---|
| Release 0.4.0 | 0 | 0 | 1.0% |
| Before | 0 | 0.0001% | 37.6% |
| After | 0 | 0.12% | 1.2% |

The 0.12% were `overload` drops towards one member in the first 2 s of a step. That is not traced. A limit starts from one round's deliveries, and then at most doubles in each round of 200 ms.

A peer's stall shows as a rise of the delay by the whole time since its previous acknowledgement. An own stall shows as a late timer while a backlog waits.

| Attempt | Result |
|---|---|
| Take any jump of the delay for a stall | A link that prefers one class has such jumps. A light member lost packets in 7 of 8 seeds. The interval now bounds a stall. |
| Keep the allowance in a round with loss | The target exceeded a buffer of 20 ms, so no limit started. 3 of 8 outages lost packets. |
| Weigh the mean offered rate by time in `can_catch_up` | It hid a real overload for too long: 392 ms for the light member. |
| Delete `can_catch_up` | `WaitsForACpuStartNoLimit` fails 8 of 8 seeds. |

That test passed with seed 0, but had failed 11 of 16 other seeds: the peak of the deliveries decayed below the mean in long rounds. It now fails 0 of 12.

## Many sparse senders

**The problem.** [48 borders](separate-hosts.md#12-and-48-borders) lost 43% at 1.1 times their lossless rate. A channel below 400 packets/s gets no limit, and nothing else bounded
what it added to a full link: repeated fragments, redundant copies, relays to equally full siblings, and returns. A queue that limits its bytes also drops large datagrams first, so the
MTU search fell to 576 bytes, and a packet then needed three fragments to pass.

`PathQuality::has_full_queue` now stops the copies, the smaller fragments of resends and the search. It needs a standing queue, heavy loss, and the loss of a small datagram. Without
the last, a path that became longer and narrower at once would never be searched. No excess goes to a sibling or a previous hop behind a queue.

| Simulated goodput of six borders at 1.1 times their capacity, in sampled seconds of one run | 10 members | 30 members |
|---|---|---|
| Before | 0.63 to 0.85 | Not run |
| No copies into a full queue, and no relays behind a queue | 0.57 to 0.88 | 0.27 to 0.70 |
| Also no such returns | 0.92 to 0.94 | Not run |
| Also no search | 0.91 to 0.94 | 0.70 to 0.84 |

`ManySendersTest` has 0.84 for 10 members, and 0.74 for 30 members with three borders, which had 0.29 to 0.35 before. The 48 real borders now lose 0.011% at 240,000 packets/s, and 0.004% at 264,000. At 1.09 times that rate, they lose 12%.

**What failed.** The controller's own rounds cannot tell a full queue: they ignore the loss of datagrams larger than all that arrive, and then accept the delay as a longer path.
A lower threshold for limits did little for 30 members (0.39 to 0.74). Skipping the siblings also removed the evidence by which a border recognizes its own capped link.
`CapOnOneSideOfABorderLosesNothing` still passed with seed 0, but failed 36 of 100. A queue towards a sibling now counts as that evidence, and 0 fail.

## What it costs

These are three alternating runs of 91ec7d3cd and ae617302f, on 32 virtual CPUs. The socket cases and the six DPDK routers ran at the same time on separate CPUs. Other changes lie between the two commits.

| Case | Before | After |
|---|---|---|
| Six socket routers on 10 CPUs: loss at 2 Mpps | 0.65%, 0.007%, 0.055% | 0.015%, 0.085%, 0.063% |
| The same beside three busy processes | 0.11%, 0.22%, 6.3% | 0.60%, 0.38%, 4.2% |
| Three times the capacity of a link or a socket border: goodput; light packets lost | 0.995 to 0.999; 0 | 0.991 to 1.000; 0 |
| The light member's worst 99th percentile, in full queues of 20 ms | 0.47, 0.47, 0.48 | **1.05, 0.92, 0.85** |
| Six DPDK routers, offered 2.7 to 4.4 Mpps: delivered | 1.65 to 2.12 Mpps | 1.85 to 2.24 Mpps |
| Their resends | 0 to 0.58% | **0.05% to 9.2%** |
| One DPDK border with five senders: forwarded at 3.5 Mpps | 3.70, 3.21, 2.83 | 3.25, 3.51, 3.43 |
| At 5.7 Mpps | 3.37, 3.05, 2.69 | **2.77, 2.43, 2.72** |
| At 11 Mpps | 3.76, 3.56, 2.73 | **2.60, 3.43, 2.51** |
| Its senders' resends; the light member's loss and 99th percentile | up to 0.4%; 0, under 2 ms | **up to 3%**; 0, under 2 ms |
| A border is killed at 60% use of links of 200 ms; all round trips rise by 20 ms: loss | 0; 0 | 0; 0 |

The collapse is gone, but **three goals that held or nearly held are now missed**: 15 ms for the light member, 1% of resends on DPDK, and a goodput of 0.95 there. The nearly full host has gained nothing.
The probable cause is the allowance, which is not confirmed. One stall of 4 ms adds 8 ms to the target for seconds, and a DPDK worker's backlog of 16,384 frames holds only 5 ms.

## Next steps

1. Let an overflow halve the `StallMeter`. Today it only removes the allowance from that one round, so the next round raises the rate again.
2. Ignore stalls below about 5 ms for the targets, and keep them for the bucket. Check both against `SenderThatRunsOnlyBrieflyStillFillsItsBottleneck`, and on separate hosts.
3. Sparse senders still resend a packet up to six times into a full link. Fewer attempts would raise the goodput, but light members need them until the heavy ones have limits.
4. Run each changed rule over 100 seeds. Seed 0 hid two of the failures above.
