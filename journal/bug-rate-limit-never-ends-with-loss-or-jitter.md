# A rate limit never ended on a path with random loss or jitter

**Found by.** An independent tester (a model) of the packet path.

**Symptom.** With 0.7% random loss or 20 ms of jitter, a sender dropped over 70% of its packets long after a congestion.

**Cause.** Each interval with 0.5% loss or a few milliseconds of delay lowered the limit.

**Fix.** A delay counts only beyond three times the mean difference between successive samples. The limiter measures the
loss that remains far below the capacity, and reacts only to loss beyond that.

**Cost.** A path with jitter keeps a longer queue under a limit.

**It recurred.** Another independent tester (a model) saw 70% drops for 10 to 19 s after a repair, with 1% to 5% loss. New seeds of the
simulation showed it too. There were four causes:

- The limiter measured the random loss only below 83% of the capacity, and seldom went there. It now does so at any rate that is not
  within 5% below or 20% above it. Measuring at every rate was tried: a link with a very short queue then kept a loss that cost a light member packets.
- The estimate of the jitter was sometimes too low. It now falls over eight intervals.
- The window of unacknowledged packets ignored a delay that the limiter had accepted as distance.
- Each decrease reset the steps to 0.5% of the old capacity. They now follow the delivered rate.

The tester's case still dropped 55 packets 6 to 8 s after the repair, and none later. In the simulation, 2 of 96 runs dropped packets beyond 8 s.

**Tests.** `NoisyLinkTest` and `LossyLinkRepairTest`.
