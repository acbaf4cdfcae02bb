# A saved transfer never ends if its whole range is excluded

- **Found by:** An independent tester (a model) of the fix for [exclusions that lost packets](exclusion-loses-packets.md).
- **Symptom:** A transfer waited for its receiver's router, and the old owner then excluded exactly that range. The transfer kept exiting 3.
- **Cause:** From reading: a prefix moves only if some address of it has an owner, and an exclusion cancels no transfer.
- **Fix:** From version 5, an unprotected address with a holder also lets its prefix move, and the exclusion moves with it. Refusing the exclusion
  would have needed the receiver's state in the holder's alliance, and cancelling the transfer also leaves its command at status 3.
- **What failed:** The first version left the prefix registered at the old owner in another alliance. That alliance recognized a move by
  `receivable`, which has no excluded address. It now uses `departing`, and the move waits until it has that.
- **Tests:** `HolderTest.SavedTransferEndsIfItsRangeIsExcluded` and `TransferToAnotherAllianceEndsIfItsRangeIsExcluded`.
