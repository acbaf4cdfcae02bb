# A rate limit never ended after a reroute

**Found by.** An independent tester (a model) of recovery.

**Symptom.** After 7 s of congestion and a reroute that added 10 ms, a sender still dropped 77% of its packets 70 s
later.

**Cause.** The limiter froze its min_rtt, so the longer path counted as a queue. Its own drops kept it active.

**Fix.** A lasting delay lowers the limit in growing steps. If it is unchanged below 83% of the unlimited rate, it
counts as distance. A delay of over 100 ms that lasts for 2 s without loss does too. A first attempt accepted a delay
once the own reductions should have drained it. Senders that share a link then accepted each other's queues.

**Cost.** A sender gives up 17% of its limit for a moment to find that out.

**Tests.** `RoundTripChangeTest.LimitEndsWithinSixSecondsOfARepair`.
