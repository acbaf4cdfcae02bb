# Under version 3, a parent's share of an excluded range passed to the next owner

- **Found by:** A developer (a model), by reading. A run over all levels and orders of activation then showed it only
  before version 4.
- **Symptom:** A shared range was excluded, and its owner was replaced. The parent still had the right to send.
- **Cause:** A grant of version 3 omits the rights for excluded addresses, so the child does not ask to end them.
- **Fix:** An upgraded leader refuses to exclude shared addresses while its alliance or its parent has version 3.
- **Cost and limits:** The exclusion waits for the activation, or for `prefix unshare`. The changelog has the repair for
  an exclusion that 0.3.0 has saved. It also applies where two levels with version 4 lie below two with version 3.
- **Test:** `ThreeLevelTest.RightForExcludedAddressesEndsWithTheHolderOrTheExclusionIsRefused`.
