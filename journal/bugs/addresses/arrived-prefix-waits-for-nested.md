# A prefix that had left its owner waited for a nested transfer

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** A blocked transfer of a /20 to a region kept a covering /16 from arriving there. The root had moved the
  /16, so it had no owner and all of its packets were lost.
- **Cause:** Each alliance delayed a prefix for any obstacle inside it, also after its parent had moved the prefix.
- **Fix:** Such a prefix moves on without a nested one that has its own transfer. That one then needs its own step 4.
- **Cost:** It needs protocol version 4.
- **Test:** `ArrivedPrefixDoesNotWaitForABlockedTransferNestedInIt` in `tests/unit/ledger/holder_test.cpp`.
