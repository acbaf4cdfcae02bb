# A full /run stopped the watcher's repairs

- **Found by:** An independent tester (a model) of host faults.
- **Symptom:** With `/run` full, 50 of 50 spoofed packets reached a newly enforced address of the gateway, and no damage
  was repaired.
- **Cause:** The watcher saved its settings before it applied them, and the failed write ended each check.
- **Fix:** The watcher retains what it cannot save, and each step of a check runs whatever became of the others. The
  size of the lock file, which needs no space, tells a later watcher that the saved exemptions are out of date.
- **Cost and limits:** None.
- **Test:** `test_full_run_directory_prevents_neither_validation_nor_repair` in `tests/tun/test_host_conditions.py`.
