# A rate limit outlasted its congestion on a lossy path

**Found by.** An independent tester (a model) of paths and congestion. New seeds of the simulation showed it too.

**Symptom.** With 1% to 5% random loss, a sender dropped 70% of its packets for 10 to 19 s after a repair.

**Causes and fixes.** The [first fix](rate-limit-never-ends-with-loss-or-jitter.md) had left four:

- The limiter measured the random loss only below 83% of the capacity, and seldom went there. It now does so at any rate that is not
  within 5% below or 20% above it. Measuring at every rate was tried: a link with a very short queue then kept a loss that cost a light member packets.
- The estimate of the jitter was sometimes too low. It now falls over eight intervals.
- The window of unacknowledged packets ignored a delay that the limiter had accepted as distance.
- Each decrease reset the steps to 0.5% of the old capacity. They now follow the delivered rate.

The tester's case still dropped 55 packets 6 to 8 s after the repair, and none later. In the simulation, 2 of 96 runs dropped packets beyond 8 s.

New seeds then showed drops up to 16 s after a repair. The first estimate of the random loss can be a third of the true one, and it stayed frozen while the
limit was near the old capacity. The limiter now also measures it at any rate that is 3% below the latest congested one. On the same 288 runs, 3 instead of 9
drop packets beyond 8 s. Of 1,200 runs, 15 still do.

A path of 200 ms that becomes 20 ms longer at the repair keeps its limit for up to 6.4 s, on 12 of 100 seeds. The limiter needs seven intervals to accept that delay as distance.

**Cost.** None measured. A light member lost nothing in 32 simulated overloads of links with queues of 1 to 3 ms.

**Tests.** `LossyLinkRepairTest`. The seeds that still fail are an expected failure in `tests/failures/test_path_known_issues.py`.

The [rate controller](../../design/rate-control.md) has replaced the limiter, and with it no seed of 100 fails.
