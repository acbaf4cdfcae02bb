# A rate limit outlasted its congestion on a lossy path (partly open)

**Found by.** An independent tester (a model) of paths and congestion. New seeds of the simulation showed it too.

**Symptom.** With 1% to 5% random loss, a sender dropped 70% of its packets for 10 to 19 s after a repair.

**Causes and fixes.** The [first fix](bug-rate-limit-never-ends-with-loss-or-jitter.md) had left four:

- The limiter measured the random loss only below 83% of the capacity, and seldom went there. It now does so at any rate that is not
  within 5% below or 20% above it. Measuring at every rate was tried: a link with a very short queue then kept a loss that cost a light member packets.
- The estimate of the jitter was sometimes too low. It now falls over eight intervals.
- The window of unacknowledged packets ignored a delay that the limiter had accepted as distance.
- Each decrease reset the steps to 0.5% of the old capacity. They now follow the delivered rate.

The tester's case still dropped 55 packets 6 to 8 s after the repair, and none later. In the simulation, 2 of 96 runs dropped packets beyond 8 s.

**Cost.** None measured.

**Tests.** `LossyLinkRepairTest`. The seeds that still fail are an expected failure in `tests/failures/test_path_known_issues.py`.
