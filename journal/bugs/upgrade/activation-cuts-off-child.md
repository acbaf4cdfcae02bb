# An activation cut off a child that had been added again

- **Found by:** An independent tester (a model) of upgrades and mixed versions.
- **Symptom:** Under version 3, a child was removed and added again while its registry was down. The parent's `alliance activate`
  exited 0, and the child's traffic stopped.
- **Cause:** The check skipped children without a report, and version 4 exchanges no traffic with exactly those.
- **Fix:** Without `--force`, the leader refuses the activation while such a child has borders and prefixes.
- **Cost and limits:** A new child that has not attached yet causes the same refusal.
- **Test:** `tests/unit/registry/activation_test.cpp`.
