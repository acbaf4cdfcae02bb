# Refused lab commands had saved changes

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** `lab join`, `lab attach` and `lab transfer` exited 1, and left a delegation, running nodes or an incoming
  prefix.
- **Cause:** They save one request per level from the top, and only the last alliance refused.
- **Fix:** They first check the letter case of names, the stages for a trial, and the receiver's `pass_until_enrolled`.
- **Cost:** None.
- **Test:** `tests/lab/test_refused_join.py`.
