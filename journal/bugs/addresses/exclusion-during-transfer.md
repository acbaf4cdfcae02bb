# A saved transfer never ends if its whole range is excluded (open)

- **Found by:** An independent tester (a model) of the fix for [exclusions that lost packets](exclusion-loses-packets.md).
- **Symptom:** A transfer waited for its receiver's router, and the old owner then excluded exactly that range. The transfer kept exiting 3.
- **Cause:** From reading: a prefix moves only if some address of it has an owner, and an exclusion cancels no transfer.
- **Attempt:** None.
- **Test:** `HolderTest.SavedTransferEndsIfItsRangeIsExcluded` is expected to fail.
