# Two lab commands did not complete when repeated

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** After exit status 3, `lab join` with an announced prefix exited 1, and `lab leave` did not release a
  transferred prefix.
- **Cause:** The join released its reservation before it waited for the enforcement. The leave knew only the prefixes of
  the join.
- **Fix:** The reservation lasts until the enforcement. `lab transfer` and `lab leave` record the member's prefixes in
  the lab's directory first.
- **Cost:** None.
- **Test:** `tests/lab/test_repeated_commands.py`.
