# A recovery restored a revoked administrator

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** `admin revoke` exited 0 while the routers were cut off from the replicas. After a recovery without `--force`,
  the revoked key could change the alliance again.
- **Cause:** The command completed once it was saved, but a recovery relies on what the witnesses have.
- **Fix:** The leader's reply waits for the confirmation. The stored outcome is unchanged, so this needs no activation.
- **Cost:** The command exits 3 while too few witnesses answer. The key is refused meanwhile.
- **Test:** `test_revocation_of_an_administrator_completes_only_once_a_recovery_keeps_it`.
