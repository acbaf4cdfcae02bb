# Changes of stage during a parent's outage outgrew the message limit

- **Found by:** An independent tester (a model) of the registry and the operator's commands.
- **Symptom:** `prefix relax` for a member with 65,536 IPv6 ranges was saved 65 times while the root was down. The region could then neither
  answer a listing nor report, which stopped new address space in the whole federation.
- **Cause:** Each request keeps its ranges until it is in force, and only a request with a new prefix was checked against the size of the state.
- **Fix:** While the waiting changes have over 16 MiB of ranges, an alliance refuses requests with more than 256 ranges. It still accepts
  withdrawals, removals and leaves.
- **Cost:** It needs protocol version 4.
- **Still open:** An alliance in between does not limit the sum of its children's requests. In a unit test, 13 children at their limit made its
  report exceed a message. Two fixes were examined, and neither was written. Delaying only a child's requests would complete the check of a share
  before the request that limits it. Delaying its settlement too can deadlock, because the backlog ends only with settled changes of stage.
- **Test:** `LargeChangesAreRefusedBeforeTheirBacklogOutgrowsAMessage` in `tests/unit/ledger/life_cycle_test.cpp`.
  `RequestsOfManyChildrenFitIntoTheirParentsReport` is expected to fail.
