# `config reload` reported success for a file that the node never read

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** With an edited copy of the configuration, the command exited 0 without effect.
- **Cause:** The node reads the file with which it started, and the command compared only reload counters.
- **Fix:** The node exports `zanmere_config_checksum`, and the command exits 1 if the named file's checksum differs.
- **Cost:** One more metric.
- **Test:** `tests/operations/test_reload_other_file.py`.
