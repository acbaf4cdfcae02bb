# A longer round trip caused overload drops

**Found by.** An independent tester (a model) of recovery.

**Symptom.** A rise from 100 to 500 ms lost up to 2,894 packets on a link without loss.

**Cause.** The new distance counted as a queue, and false timeouts hid the deliveries.

**Fix.** The bound on the queue needs a shortfall of deliveries, measured at least one round trip after the last timeout
that may have been false. After a recovery, the answers to earlier probes also count as samples of the round trip.

**Cost.** None measured.

**Tests.** `RoundTripChangeTest.ChangeAloneLosesNothing`.
