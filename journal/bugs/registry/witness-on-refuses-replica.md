# `witness on` refused a replica

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After `witness off` for a replica had completed a removal, `witness on` for the same name exited 1.

**Cause.** A name without a router was accepted only while a revision was unconfirmed.

**Fix.** From protocol version 4 on, `witness on` accepts the name of every current replica.

**Tests.** `test_replica_is_switched_on_after_the_confirmation` in `tests/failures/test_registry_procedures.py`.
