# A saved transfer was cancelled, and then exited 0

- **Found by:** An independent tester (a model) that attacked the fixes of address administration.
- **Symptom:** After the old owner's removal or leave, the repeated command reported `complete`, and the prefix was
  withdrawn. No release had this bug.
- **Cause:** A change of holder also cancelled transfers whose last step was saved.
- **Fix:** Within an alliance, such a transfer completes with a quarantine after a removal, and a leave is refused.
- **Cost and limits:** Across alliances the transfer is cancelled, and its last step keeps exiting 3 until `prefix
  remove`.
- **Test:** `tests/life_cycle/test_cancelled_transfer_status.py`.
