# A share exited 0 before its right was in force

- **Found by:** An independent tester (a model) of the fixes of address administration. No release had the bug.
- **Symptom:** The root's share was saved while the owner's registry was down. The next level's share exited 0 at once,
  and 0 of 100 packets of the new sender arrived.
- **Cause:** A grant listed only usable rights as unsettled, and an [unchecked right](unchecked-right-is-usable.md)
  is not usable.
- **Fix:** A grant also lists an unchecked right as unsettled.
- **Cost:** It needs protocol version 4.
- **Test:** `ShareBelowAnUncheckedOneIsIncomplete` in `tests/unit/ledger/holder_test.cpp`.
