# A seed expired while a router with a lease still used it

**Found by.** The developers (models) had recorded it as a cost. An independent tester (a model) of recorded histories
reproduced it.

**Symptom.** One router was down during a seed change, and another was cut off shortly before the activation. The second
lost about 1,300 packets while its lease ran.

**Cause.** The leader deleted the old seed 18 s after the change, whether or not the activation was settled. That limit
dates from when a dead router delayed every settlement.

**Fix.** The old seed is deleted only 1.5 s after the activation is settled. A dead router has no lease by then, so it
still delays the expiry by one lease only.

**Cost.** While a router has its lease from witnesses, each of the two settlements takes a lease, and the old seed lasts
about 32 s.

**Tests.** `ProgressTest.OldSeedOutlivesTheLeaseOfARouterThatMissesTheActivation`.
