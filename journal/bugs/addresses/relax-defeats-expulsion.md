# A member could make its own expulsion ineffective

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** After the member's own `prefix relax --announced`, its untagged packets were still delivered 20 s after
  `member remove`.
- **Cause:** An expulsion kept the stage, which the member had chosen.
- **Fix:** The state records the enforced addresses that the member itself has lowered, and an expulsion enforces them
  again. Enforcing all addresses would cut off a network that was only on trial.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `ExpulsionUndoesOnlyTheMembersOwnRelaxation` in `tests/unit/ledger/holder_test.cpp`.
