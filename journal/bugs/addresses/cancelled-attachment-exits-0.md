# A cancelled attachment exited 0

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** `alliance attach` exited 3, and `alliance detach` cancelled it. The repetition reported `complete`,
  although the alliance had no parent.
- **Cause:** A state without a parent counted as complete.
- **Fix:** The repetition exits 3.
- **Cost:** So does the repetition of an attachment that had completed before the detachment. After a later attachment,
  it exits 0 again.
- **Test:** `test_cancelled_attachment_keeps_exiting_3` in `tests/commands/test_repetitions.py`.
