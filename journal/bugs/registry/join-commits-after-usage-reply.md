# A withdrawal cut off a join that was being written

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** A region's syncs took 1 s. A join started there, and 0.4 s later the parent withdrew the covering block.
  Both commands exited 0, and the member did not own its prefix.
- **Cause:** The region answered after a linearizable read, which covers only committed entries. The join had passed the
  check of the [reservations](../addresses/join-during-withdrawal.md) before the question arrived.
- **Fix:** The leader answers only once its earlier proposals are applied.
- **Cost:** The answer waits for those writes.
- **Test:** `test_withdrawal_sees_a_join_that_is_being_written` in `tests/life_cycle/test_join_during_withdrawal.py`.
