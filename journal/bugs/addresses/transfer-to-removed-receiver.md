# A waiting transfer proceeded after its receiver's removal

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** The old owner lost the prefix, and nobody got it.
- **Cause:** The acceptance in the alliances above was never revoked.
- **Fix:** An alliance that loses an accepted prefix revokes it upwards.
- **Cost and limits:** It needs protocol version 4. A removal cannot stop a move that the common ancestor has already
  made.
- **Test:** `WaitingTransferStopsWhenItsReceiverIsRemoved` in `tests/unit/ledger/holder_test.cpp`.
