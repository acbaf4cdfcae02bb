# A transfer left a prefix without owner and protection

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** A prefix moved into the region of a provider that had an exclusion for it, and 199 of 199 spoofed packets
  were delivered.
- **Cause:** The region reported that exclusion, which took effect when the root moved the prefix.
- **Fix:** A region reports no exclusion for protected addresses that are offered to it, and the parent waits for that
  report.
- **Cost and limits:** It needs protocol version 4. Before it, the leader refuses the transfer.
- **Test:** `TransferGivesNoEffectToTheExclusionOfACoveringPrefix` in `tests/unit/ledger/holder_test.cpp`.
