# Changes of stage during a parent's outage outgrew the message limit

- **Found by:** An independent tester (a model) of the registry and the operator's commands.
- **Symptom:** `prefix relax` for a member with 65,536 IPv6 ranges was saved 65 times while the root was down. The region could then neither
  answer a listing nor report, which stopped new address space in the whole federation.
- **Cause:** Each request keeps its ranges until it is in force, and only a request with a new prefix was checked against the size of the state.
- **Fix:** While the waiting changes have over 16 MiB of ranges, an alliance refuses requests with more than 256 ranges. It still accepts
  withdrawals, removals and leaves.
- **Cost:** It needs protocol version 4.
- **Second part:** An alliance in between did not limit the sum of its children's requests, so 13 children at their limit made its report
  exceed a message. Delaying only a child's requests would complete the check of a share before the request that limits it. Delaying its
  settlement until the backlog is in force can deadlock, because that needs settled changes of stage.
- **Fix, from version 5:** A report has only unacknowledged requests. While those have over 16 MiB, the alliance delays a child's requests with more
  than 256 ranges. That ends with the parent's acknowledgement, which needs no settlement. The child's settlement is delayed too only if one of
  its requests concerns more than stages.
- **Tests:** `LargeChangesAreRefusedBeforeTheirBacklogOutgrowsAMessage` and `RequestsOfManyChildrenFitIntoTheirParentsReport` in
  `tests/unit/ledger/life_cycle_test.cpp`. The second had one child stand for 13. It now has 13, and also expects that all are acknowledged in the end.
