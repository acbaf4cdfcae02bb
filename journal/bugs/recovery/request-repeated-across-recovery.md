# A command that outlasted a recovery applied its change again

- **Found by:** An independent tester (a model) of the fixes of the registry. No release had the bug.
- **Symptom:** A saved `prefix relax` was still waiting when `prefix enforce` completed. After a recovery from an
  earlier backup, the first command was saved again, and spoofed packets were delivered.
- **Cause:** The client [dated its request](recover-stores-wrong-clock.md) again with a revision of the recovered
  registry, and the backup lacked its idempotency key.
- **Fix:** Only a request of which no copy has been sent is dated.
- **Cost:** Such a command exits 3.
- **Test:** `test_command_that_outlasts_a_recovery_is_not_saved_again` in `tests/commands/test_recovery_evidence.py`.
