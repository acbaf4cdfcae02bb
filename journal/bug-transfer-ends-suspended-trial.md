# A suspended trial does not resume after a transfer

- **Found by:** An independent tester (a model) that attacked the fixes of address administration.
- **Symptom:** The prefix stayed announced, although the new owner's router ran.
- **Cause:** The move cancelled the old owner's wait for a router, and started no trial.
- **Fix:** Within an alliance, the move starts the trial.
- **Cost and limits:** **Open across alliances:** the new region cannot tell a suspended trial from `prefix relax
  --announced`. Reports and grants would have to carry that, which has not been tried.
- **Test:** `tests/life_cycle/test_suspended_trial_transfer.py`, whose second test is expected to fail.
