# A draining queue caused overload drops

**Found by.** An independent tester (a model) of recovery.

**Symptom.** Two seconds after a burst had left a queue of 400 ms, the sender dropped up to 361 packets.

**Cause.** Reactivating the limiter zeroed its delivery rate, so any queue seemed longer than 650 ms.

**Fix.** The rate is always measured. The bound on the queue applies only while deliveries fall short of the offered
packets.

**Cost.** None measured.

**Tests.** `OverloadLimiterTest.StandingQueueWithoutADeficitDropsNothing`.
