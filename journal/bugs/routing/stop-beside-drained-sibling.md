# A router that stopped beside a drained sibling lost packets

- **Found by:** An independent tester (a model).
- **Symptom:** `SIGTERM` for the only router in service lost 0.5 to 0.9 s of traffic.
- **Cause:** Only a sibling in service permitted a withdrawal, so the router exited with its sessions up.
- **Fix:** A stopping router also accepts a drained sibling, which returns to routing at that time.
- **Cost and limits:** Such a stop takes 8 s instead of 3 s.
- **Test:** `WithdrawalPolicyTest.ShutdownWaitsForTheSessionsOfADrainedSibling`, and the long
  `test_stop_beside_a_drained_sibling_loses_nothing` in `tests/carrier/test_host_faults.py`.
