# A right was usable before the holder's region had checked it

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** While the owner's registry was down, a saved share or prepared transfer let the sender deliver 100 of 100
  packets from a nested member's address.
- **Cause:** The right was given at once, and the check only took addresses back.
- **Fix:** A right takes effect once the check is settled below the holder.
- **Cost:** It needs protocol version 4. The command takes one more settlement. Until the check, the next level refuses
  its step of a transfer.
- **Regressions:** Another independent tester (a model) found that the next level's share then exited 0 before the right was in
  force, and that the check also waited for an unreachable former sender. A grant now lists an unchecked right as unsettled, and
  only holders delay the check (`ShareBelowAnUncheckedOneIsIncomplete`, `RightDoesNotWaitForAnUnreachableFormerSender`).
- **Test:** `RightWaitsUntilTheHoldersRegionHasCheckedIt` in `tests/unit/ledger/holder_test.cpp`.
