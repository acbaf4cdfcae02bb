# A new right to send waited for an unreachable former sender

- **Found by:** An independent tester (a model) of the fixes of address administration. No release had the bug.
- **Symptom:** A sender's registry failed, its share was ended, and the prefix was shared with a replacement. None of
  the replacement's packets arrived in 90 s.
- **Cause:** The [check of the share](unchecked-right-is-usable.md) waited for the settlement of every participant
  that overlapped the prefix.
- **Fix:** Only holders delay the check.
- **Cost:** It needs protocol version 4.
- **Test:** `RightDoesNotWaitForAnUnreachableFormerSender` in `tests/unit/ledger/holder_test.cpp`.
