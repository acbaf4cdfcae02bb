# Replacing a running replica while another was down stopped all changes

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With one replica dead, `replica replace` named the slot of a running one. It and a later removal were saved
but exited 3, and the removed member's traffic still passed after 33 s.

**Cause.** After a replacement, no state is certified until both remaining replicas have signed.

**Fix.** The leader refuses a replacement unless, within 3 s, each other replica stores a log entry from after the request's
arrival and has signed the current state. A replica that fails in the round trip after that check still delays the changes until
it returns, like any second failure.

The first fix [missed three kinds of fault](replacement-beside-faulty-replica.md).

**Cost.** A replacement takes one more log entry.

**Test.** `test_running_replica_is_not_replaced_while_another_is_down`.
