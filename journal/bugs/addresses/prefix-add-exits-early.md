# `prefix add` exited 0 before the routers had the prefix

- **Found by:** An independent tester (a model) that checked recorded histories.
- **Symptom:** With a paused leader, packets were lost for up to 2 s after exit 0.
- **Cause:** An addition inside protected space was complete when it was saved.
- **Fix:** For a participant with routers, it is complete when its revision is settled.
- **Cost and limits:** It needs protocol version 4. A router that has just died delays the command by up to 15 s.
- **Test:** `AdditionForAMemberWithARouterWaitsForTheSettlement` in `tests/unit/ledger/holder_test.cpp`.
