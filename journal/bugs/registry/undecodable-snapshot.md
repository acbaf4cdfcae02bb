# No replica could read its own snapshot

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** After 19,980 removals had been unconfirmed at a compaction, all three replicas exited at their next start.
Listings failed while the removals were unconfirmed.

**Cause.** The decoder allowed 12 bytes of memory per input byte, and a participant without routers needs more. Nothing
limited the number of unconfirmed removals.

**Fix.** Snapshots, backups and replies with a ledger get 64 bytes per input byte, so the files that 0.3.0 could not
read now open. The leader refuses additions while present and removed participants together exceed the limits of one
state. Removals are never refused.

**Cost.** A faulty leader can make a follower or a command allocate 64 instead of 12 times a message's size.

**Tests.** `LargeLedgerTest` and `RemovalLimitsTest`.
