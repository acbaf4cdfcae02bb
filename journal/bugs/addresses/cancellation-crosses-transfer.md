# A cancellation that crossed step 4 left the prefix without an owner

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** `prefix remove` at the root and step 4 both exited 0 in 7 of 60 attempts that aimed at the move.
- **Cause:** The receiving region answered that the prefix was unused before the grant had arrived. A removal could also
  be examined before the move and applied after it.
- **Fix:** Accepted addresses count as used. A cancellation is refused if its prefix has moved since its examination. An
  alliance below the one that decides refuses to cancel an accepted transfer.
- **Cost:** It needs protocol version 4. After step 4, a transfer is cancelled from the top down.
- **Tests:** `CancellationIsRefusedAfterTheMove` and `AcceptedTransferIsCancelledFromTheTop` in
  `tests/unit/ledger/holder_test.cpp`.
