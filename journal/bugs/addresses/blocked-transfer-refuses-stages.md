# A blocked transfer refused a fallback and an enforcement

- **Found by:** An independent tester (a model) of the fixes of address administration. No release had the bug.
- **Symptom:** While a transfer waited for an obstacle, `prefix relax --announced` exited 1 for an owner whose router
  had died. So did `prefix enforce` for the nested member that blocked the transfer.
- **Cause:** [An earlier fix](change-crosses-transfer.md) refused every change of stage for accepted addresses, also
  while their move was blocked. [Another](enforce-during-transfer.md) refused to enforce outgoing addresses, which
  included the obstacles.
- **Fix:** Both commands are accepted again.
- **Cost:** A move can overtake that relaxation, and the new owner keeps the stage.
- **Test:** `BlockedTransferAllowsAFallbackAndTheEnforcementOfItsObstacle` in `tests/unit/ledger/holder_test.cpp`.
