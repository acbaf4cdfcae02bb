# Commands that read first reported a saved change as refused

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** Without a leader, the repetitions of `member update`, `alliance activate` and an unfinished `router
  rotate-key` exited 1, although their changes were saved.
- **Cause:** Their first read counted as a listing. The [earlier fix](repetition-exits-1.md) covered only imports.
- **Fix:** Every command that can submit a change reports `unknown` then (`RegistrySession::run_update`).
- **Cost:** Without a leader, such a command also exits 3 if it has sent nothing.
- **Tests:** `test_repetition_that_reads_first_exits_3_without_a_leader` and
  `test_unfinished_key_rotation_exits_3_without_a_leader` in `tests/commands/test_repetitions.py`.
