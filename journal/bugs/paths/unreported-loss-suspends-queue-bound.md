# A light member lost half of its packets at the start of an overload

**Found by.** A developer (a model), with `bench.congestion overloaded-border` on 4 CPUs. No release had the bug.

**Symptom.** In the first 5 s, the light member lost 39% to 54% (three runs). Under 0.3.0, it lost 6% and 16%.

**Cause.** A timeout that may be false suspends the bound on the queue. Losses that no acknowledgement's bitmap covered counted as
such timeouts, although the peer was answering. This was inferred from the code and the fix's effect, and not traced.

**Fix.** Only the timeouts of a silent channel count. Two runs then lost 10% and 18%.

**Cost.** None measured.

**Tests.** `OverloadLimiterTest.UnreportedLossAtAnAnsweringPeerKeepsTheQueueBounded`.
