# `alliance activate 2` forked the replicas

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** In an alliance with active version 2, the command exited 0. Replicas of 0.2.0 then had another ledger than
the others, and later removals had no effect.

**Cause.** The leader skipped its checks of releases if the version was already active. Release 0.2.0 cannot decode an
activation and skips the entry, whereas later releases make a revision from it.

**Fix.** While the active version is below 3, the leader refuses to activate a version below 3, with an entry that 0.2.0
can replay. The command makes the same check, for a leader of 0.3.0.

**Tests.** `ActivationTest.NoActivationEntersALogThatTheReleaseOfVersion2CanReplay`.
