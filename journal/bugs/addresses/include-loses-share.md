# An exclusion ended a right to send

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** After `prefix exclude` and `prefix include`, a sender in another region was dropped.
- **Cause:** Its region could not tell an exclusion from `prefix unshare`.
- **Fix:** Grants carry the right itself, including excluded addresses.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `ShareOutlastsAnExclusion` in `tests/unit/ledger/holder_test.cpp`.
