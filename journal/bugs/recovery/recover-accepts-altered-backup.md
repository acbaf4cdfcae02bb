# A recovery accepted an altered backup

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A backup with a raised revision, another administrator's key and a recomputed checksum took over the alliance.
- **Cause:** Only `registry backup` verified the backup's certificate.
- **Fix:** A backup that differs from its certificate is refused. One whose signers the descriptor does not lead to supplies
  no state, even with `--force`, which an alliance without borders always needs. Backups of 0.1.0 have no certificate, and
  supply the state only if the descriptor and all state files are of that kind too.
- **Tests:** `test_altered_backup_is_refused_even_with_force`, `RecoveryTest.UnverifiedBackupSuppliesNoState`.
