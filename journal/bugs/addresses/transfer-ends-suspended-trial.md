# A suspended trial did not resume after a transfer

- **Found by:** An independent tester (a model) that attacked the fixes of address administration.
- **Symptom:** The prefix stayed announced, although the new owner's router ran.
- **Cause:** The move cancelled the old owner's wait for a router, and started no trial.
- **Fix:** Within an alliance, the move starts the trial. Otherwise the new region asks the root to resume it. The root lists the
  trials that wait for a router, so it does not undo `prefix relax --announced`.
- **Cost:** It needs protocol version 4 up to the root, at the time of the suspension.
- **Tests:** `life_cycle/test_suspended_trial_transfer.py`; `HolderTest.TransferStartsNoTrialThatACommandHasStopped`.
