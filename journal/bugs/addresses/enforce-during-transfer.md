# An enforcement overlooked the receiver of a transfer

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** `prefix enforce` exited 0 although the receiver's router had `pass_until_enrolled`, which made that
  router unready.
- **Cause:** Only the owner's routers were checked.
- **Fix:** The receiver's count too. The old owner's alliance cannot see them, and refuses to enforce a prefix that is
  being transferred out of it.
- **Cost:** It needs protocol version 4. Such a prefix is enforced in the alliance where the transfer began.
- **Test:** `EnforcementWaitsForAReceiverThatPassesUntilEnrolled` in `tests/unit/ledger/holder_test.cpp`.
