# A compaction at an uncertified state stopped all changes

**Found by.** The simulation had shown the deadlock. An independent tester (a model) of the registry showed that one
uncertified entry suffices.

**Symptom.** One follower lagged, and the other died between acknowledging and signing the 1,024th entry. The two
remaining replicas completed no change until a recovery.

**Cause.** The leader then compacted its log, certified or not. The lagging follower got a snapshot that no certificate
covered, and so never signed again.

**Fix.** A replica compacts only at a certified state. Under constant load the newest state might never be certified, so
a leader whose compaction is overdue submits at most one batch per second until it is.

**Cost.** The log grows while no second replica signs.

**Tests.** `ConsensusTest.LogIsCompactedOnlyAtAUsableState`.
