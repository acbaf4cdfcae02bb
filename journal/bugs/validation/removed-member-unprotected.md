# An expulsion ended the protection of a nested prefix

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** After a default import for its provider, an expelled member's untagged packets were delivered.
- **Cause:** The provider's exclusion applied to its whole claim, which includes withdrawn addresses.
- **Fix:** Only the holder's exclusion has an effect. Before version 4, replicas leave such addresses out of their
  reports.
- **Cost and limits:** None.
- **Test:** `RemovalGivesNoEffectToTheExclusionOfACoveringPrefix` in `tests/unit/ledger/holder_test.cpp`.
