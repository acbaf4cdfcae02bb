# A right was usable before the holder's region had checked it

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** While the owner's registry was down, a saved share or prepared transfer let the sender deliver 100 of 100
  packets from a nested member's address.
- **Cause:** The right was given at once, and the check only took addresses back.
- **Fix:** A right takes effect once the check is settled below the holder.
- **Cost:** It needs protocol version 4. The command takes one more settlement. Until the check, the next level refuses
  its step of a transfer.
- **Regressions:** The next level's share [completed early](unchecked-share-exits-0.md), and the check
  [waited for a former sender](share-waits-for-third-alliance.md).
- **Test:** `RightWaitsUntilTheHoldersRegionHasCheckedIt` in `tests/unit/ledger/holder_test.cpp`.
