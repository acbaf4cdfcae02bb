# A detachment discarded saved changes of stage

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** `prefix enforce` exited 3 as saved while the parent was gone. After `alliance detach`, its retry exited
  0, the member stayed on trial, and a spoofed packet was delivered.
- **Cause:** A child keeps a stage request only as a transition that waits for the parent. The detachment took the
  granted stages as its target, and ended those transitions without their actions.
- **Fix:** From version 4, the detachment applies the requests to the target stages in order. A child keeps an
  acknowledged request until a grant has its stage or its addresses are settled. Before the activation, the leader
  refuses a detachment that would discard an unacknowledged request.
- **Cost:** Before the activation, such a detachment needs `alliance activate` first.
- **Test:** `tests/life_cycle/test_detach_pending_request.py`;
  `AdmissionTest.LeaderRefusesALossyDetachmentBeforeTheActivation`.
