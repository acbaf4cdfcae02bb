# A rate limit never ended on a path with random loss or jitter

**Found by.** An independent tester (a model) of the packet path.

**Symptom.** With 0.7% random loss or 20 ms of jitter, a sender dropped over 70% of its packets long after a congestion.

**Cause.** Each interval with 0.5% loss or a few milliseconds of delay lowered the limit.

**Fix.** A delay counts only beyond three times the mean difference between successive samples. The limiter measures the
loss that remains far below the capacity, and reacts only to loss beyond that.

**Cost.** A path with jitter keeps a longer queue under a limit.

The limit still [lasted too long](rate-limit-outlasts-congestion-with-loss.md) on a lossy path.

**Tests.** `NoisyLinkTest`.
