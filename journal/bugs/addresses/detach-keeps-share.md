# A right to send outlived a detachment

- **Found by:** An independent tester (a model) of the operator's commands.
- **Symptom:** After a new attachment, a former sender spoofed the prefix's next owner.
- **Cause:** Delegations were compared only if both states had one.
- **Fix:** A right needs a holder in the alliance, or a right in the parent, in every revision. A detachment also
  cancels transfers from outside.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `DetachmentEndsTheRightsForOtherAlliancesAddresses` in `tests/unit/ledger/holder_test.cpp`.
