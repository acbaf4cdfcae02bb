# Followers did not verify audit records

**Found by.** The developers (models) had recorded it as a limit.

**Symptom.** A faulty leader could damage the audit log of a replica that it filled. It could also send an unrequested
record to any follower, which then kept that record in place of the one that it derived.

**Cause.** Consensus stored the leader's pages as they came.

**Fix.** A follower checks each record's key and its link to the previous one, and installs a snapshot only if its audit
head is the last record. After a mismatch, and before it applies a command, it discards the records that no snapshot has
covered.

**Cost.** One digest and one decoding per transferred record.

**Tests.** `DamagedReplicaTest.EmptyReplicaRefusesAlteredAuditRecords` and
`DamagedReplicaTest.UnrequestedAuditRecordDoesNotReplaceTheNextOne`.
