# `member apply --prune` expelled most members for a truncated file

- **Found by:** A known issue, reproduced by an independent tester (a model) of the address commands.
- **Symptom:** A file that ended after its first row expelled five of six members, with exit status 0.
- **Cause:** A CSV file that is cut between rows is valid, and the command had no bound on removals.
- **Fix:** The command refuses to leave fewer than half as many members or prefixes without `--force`. A smaller
  truncation cannot be told from an intended removal.
- **Cost:** A script that removes more than half needs `--force`.
- **Test:** `test_prune_refuses_a_truncated_file`.
