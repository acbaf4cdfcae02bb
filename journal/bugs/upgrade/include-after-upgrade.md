# An exclusion of version 3 returned with an outdated stage

- **Found by:** An independent tester (a model) of upgrades and mixed versions.
- **Symptom:** A member joined on trial under 0.3.0, excluded a range and was enforced. After the activation, `prefix include` put
  the range on trial, and 100 of 100 untagged packets from it were delivered.
- **Cause:** Version 3 leaves excluded addresses out of a change of stage, and the root remembers their earlier stage. Nothing
  corrected it.
- **Fix:** The activation of an alliance, and again that of its parent, gives each excluded range the stage of its member's
  nearest other addresses. It waits while an alliance above is still changing that stage.
- **Cost and limits:** A range that was relaxed on purpose and then excluded also gets that stage. No activation would correct
  a change of stage that an alliance two levels up makes under version 3. So an upgraded leader of version 3 refuses one that omits a
  child's excluded addresses.
- **Test:** `ExcludedStageTest` in `tests/unit/ledger/migration_test.cpp`, `tests/upgrade/test_version_3.py`, and
  `ThreeLevelTest.RootOfVersion3RefusesAChangeOfStageThatOmitsAnExclusion`.
