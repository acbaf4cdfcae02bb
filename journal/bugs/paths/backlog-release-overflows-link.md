# The backlog of an outage overflowed its link

**Found by.** An independent tester (a model) of recovery.

**Symptom.** After an outage of 0.9 s on a half-used link, about 2,300 packets were dropped as `unacknowledged`.

**Cause.** Waiting packets left at four times their rate, plus one packet per run of the timers. Resends beyond the
budget were dropped.

**Fix.** The queue starts at 1.2 times its rate, and speeds up with each resend timeout without loss. A resend waits up
to 1.5 s for the budget, which acknowledgements refill faster once the loss has ended.

**Cost.** The delay of an outage lasts longer. Deferred resends use the memory of waiting packets.

**Tests.** `OutageTest`.
