# A rate limit outlasted its congestion by 30 s

**Found by.** An independent tester (a model) of recovery.

**Symptom.** At a round trip of 200 ms, `overload` drops continued for 25 to 30 s after a repair.

**Cause.** The limit rose by a step per interval, and an interval includes two round trips. One noisy sample reset the
step.

**Fix.** On long links, the limit takes large steps below and above the known capacity, and small ones near it. Large
steps everywhere overflowed the queue in a lasting overload. The delay is the lowest of three samples.

**Cost.** The limit can overshoot once when the capacity rises.

**Tests.** `RoundTripChangeTest.LimitEndsWithinSixSecondsOfARepair`. Without jitter, its case with a constant 200 ms
also passes without the fix. The cases with a change of the round trip do not.
