# `config check` accepted `inside` equal to `outside`

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** The check exited 0 for a router whose two sides had one endpoint.
- **Cause:** Only `deliver` and `upstream` were compared with the two.
- **Fix:** The configuration is refused.
- **Cost:** None.
- **Test:** `ConfigTest.RejectsInsideThatEqualsOutside`.
