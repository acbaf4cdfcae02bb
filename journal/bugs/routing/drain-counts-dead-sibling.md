# `router drain` counted a dead sibling

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Draining a member's only live router exited 0, and stopping it then lost all traffic.

**Cause.** The leader checked only whether witness servers had a connection.

**Fix.** It counts no router that `router list` shows as offline. It first waits up to 3 s for such a router, which may
still be looking for a new leader.

**Cost.** A drain beside an offline router takes 3 s longer.

**Tests.** `test_drain_is_refused_if_the_only_sibling_is_offline` in `tests/failures/test_registry_procedures.py`.
