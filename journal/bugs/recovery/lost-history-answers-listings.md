# A registry that had lost revisions listed a removed member

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** Two replicas started with empty disks and one with an old one. The leader had [detected the loss](registry-behind-its-routers.md),
  but `member list` exited 0 with a member whose removal was confirmed. `registry status` showed no fault.
- **Cause:** The leader refused only changes, so that an operator could still see what the registry has.
- **Fix:** It also refuses listings, and `registry status` shows the cause. The audit log stays readable, and has the changes to repeat
  after the recovery.
- **Cost and limits:** Until a router has reached the leader, nothing shows the loss, and listings are outdated.
- **Test:** `test_registry_that_has_lost_history_confirms_nothing_until_its_recovery` in `tests/commands/test_recovery_evidence.py`.
