# A member's relaxation under version 3 defeated a later expulsion

- **Found by:** An independent tester (a model) of upgrades and mixed versions.
- **Symptom:** A member's own administrator made its addresses announced before the activation. After `member remove`, 100 of 100
  untagged packets from them were delivered.
- **Cause:** Version 3 does not store who lowered a stage.
- **Fix:** The leader derives that from the audit log, and adds the result to the log entry of the activation.
- **Cost and limits:** The leader reads the whole audit log once, one page per poll. The log does not tell whether the addresses
  were on trial before, so an expulsion enforces those too. After a recovery, which can lose entries, the same holds for the
  earlier unenforced addresses of each member that has its own administrator.
- **Test:** `SelfRelaxationMigrationTest` in `tests/unit/ledger/migration_test.cpp`, and `tests/upgrade/test_version_3.py`.
