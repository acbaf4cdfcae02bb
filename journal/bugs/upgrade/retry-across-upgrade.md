# A saved request exited 1 when it was repeated after an upgrade step

- **Found by:** An independent tester (a model) of upgrades and mixed versions.
- **Symptom:** `prefix exclude` of 0.3.0 repeated by 0.4.0, and `member leave` repeated after the activation, were refused because
  their idempotency key "was used for another request".
- **Cause:** The same command line now makes a request with another digest.
- **Fix:** If the refusal quotes the same command, the command sends its earlier form. That can only return the saved outcome.
- **Cost and limits:** One more request. A command of 0.3.0 cannot repeat an exclusion of 0.4.0, because it lacks that
  request's form. The changelog says to repeat it with 0.4.0.
- **Test:** `tests/upgrade/test_version_3.py`.
