# After a recovery, commands that were not in force exited 0

- **Found by:** An independent tester (a model), testing the registry.
- **Symptom:** The repetition of a cancelled transfer exited 0. So did `member add` for a child that had been removed after the
  backup, although the child still validated by its old grant.
- **Cause:** Both waits rested on fields of the ledger. A recovery dropped the first, and had the second only as of the backup.
- **Fix:** A recovery keeps the backup's pending transfers, as it keeps their idempotency keys. The keys of removed children are
  part of the signed state, which every recovery has.
- **Cost:** With version 4, a state grows by 27 bytes for each removed child, up to 36 KiB.
- **Tests:** `tests/commands/test_after_recovery.py`.
