# After a transfer, one of two adjacent exclusions could not end

- **Found by:** An independent tester (a model) of address administration suspected it, and a developer (a model)
  reproduced it.
- **Symptom:** `prefix include` exited 1 for a prefix that the previous owner had excluded.
- **Cause:** A transfer carries addresses, so the receiver lists one shorter exclusion.
- **Fix:** `prefix include` accepts any prefix whose addresses are all excluded.
- **Cost:** It needs protocol version 4.
- **Test:** `HolderTest.AdjacentExclusionsEndSeparatelyAfterATransfer`.
