# One flipped bit made a leader apply a change twice

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** After one bit of the index of idempotency keys was flipped, that replica added a removed member again. It
kept leading, listed the member, and completed no further change.

**Cause.** Records have checksums, but a miss in the index was trusted. A certificate that contradicted the leader's
ledger only made it unready.

**Fix.** Each lookup compares the two index entries beside the key with their records. A search that a damaged entry
misdirects ends next to that entry, so the replica detects the damage and exits. `PRAGMA integrity_check` at the start
would read the whole audit log, and miss later damage. Independently, a replica whose ledger contradicts a certificate
resigns, campaigns no more and serves no read.

**Cost.** Two more index queries per request.

**Tests.** `ArchiveIndexTest.DamagedEntryNeverHidesARecord` and `DamagedReplicaTest.LeaderWithAWrongLedgerResigns`.
