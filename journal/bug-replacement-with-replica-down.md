# Replacing a running replica while another was down stopped all changes

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With one replica dead, `replica replace` named the slot of a running one. It and a later removal were saved
but exited 3, and the removed member's traffic still passed after 33 s.

**Cause.** After a replacement, no state is certified until both remaining replicas have signed.

**Fix.** The leader refuses a new key for a slot unless each other replica is connected and has sent a signature within
4 s. It waits up to 3 s for that. A replica that fails within those seconds still delays the changes until it returns,
or until the slot gets its old key back.

**Tests.** `test_running_replica_is_not_replaced_while_another_is_down` in `tests/failures/test_registry_procedures.py`.
