# A removed member's excluded range fell back to the covering prefix at the root

- **Found by:** A developer (a model), by reading.
- **Symptom:** A later change of the covering prefix gave it the range and protected it, which cuts off the non-member.
- **Cause:** The root recorded only protected addresses as withdrawn.
- **Fix:** It also records unprotected ones that another prefix covers, until `prefix release`.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `ExcludedAddressesOfARemovedMemberOfTheRootStayWithdrawn` in `tests/unit/ledger/holder_test.cpp`.
