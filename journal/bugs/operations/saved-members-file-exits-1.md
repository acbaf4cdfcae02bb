# A saved `member apply` exited 1 after somebody else's change

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** The command exited 3 as `saved`, and another member was added. The repetition with the same idempotency
  key reported that nothing had changed.
- **Cause:** It refused the new difference, and never looked up the key.
- **Fix:** The read also returns whether the key's request is saved. If so, and a difference remains, the command exits
  3 as `saved`.
- **Cost:** It cannot exit 0 then, because the file may have been edited.
- **Test:** `test_saved_members_file_is_not_refused_after_another_change` in `tests/commands/test_repetitions.py`.
