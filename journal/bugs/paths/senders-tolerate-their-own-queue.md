# Limited senders took their shared queue for distance

**Found by.** A developer (a model), in the path simulation on seeds outside CI's. No release had the bug.

**Symptom.** With three senders per overloaded border, a light member's 99th percentile exceeded 110 ms on 7 of 20 seeds, and reached 390 ms.

**Cause.** The [fix for reroutes](rate-limit-never-ends-after-reroute.md) tolerated a delay after two equal samples. The senders
tolerated each other's queue in turn, which lengthened it. A sender whose limit had risen behind a full window also counted as light,
and so ignored a queue of 50 ms.

**Fix.** A delay must be constant for four intervals, and does not enlarge the window. A sender is light only by its deliveries.

**Cost.** None measured.

**Tests.** `IsolationTest` with `ThreeLaterBorders`, and `CongestionTest.SendersDoNotTolerateTheirSharedQueue`.
