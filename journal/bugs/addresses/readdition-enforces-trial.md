# Adding a removed alliance again enforced its member on trial

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** `member add --child` with all prefixes enforced a member with `pass_until_enrolled`. With `--trial`, it
  was refused for the enforced prefixes.
- **Cause:** The option applied to all prefixes, and the leader accepted it only for those with an unenforced part.
- **Fix:** With `--trial`, every withdrawn address keeps its stage. Without it, the leader refuses to enforce such
  addresses.
- **Cost:** None.
- **Test:** `RemovedAllianceWithATrialIsAddedAgainOnlyWithItsStages` in `tests/unit/ledger/holder_test.cpp`.
