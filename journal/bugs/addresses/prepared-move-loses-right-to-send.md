# A waiting transfer cut off the new gateway

- **Found by:** An independent tester (a model) that attacked the fixes of address administration.
- **Symptom:** A share or a longer prefix during a prepared move ended the receiver's right to send. No release had this
  bug.
- **Cause:** The fix for nested members took every blocked address from the receiver, including those of the prefix's
  holder.
- **Fix:** Reports distinguish another holder's addresses from those that only wait.
- **Cost and limits:** None.
- **Test:** `tests/life_cycle/test_prepared_move_rights.py`.
