# `router top` omitted drop reasons

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** After a pause, the metrics had 1,536 drops for `queue_timeout`, and `router top` had none.
- **Cause:** Its reasons came from the summaries, which see only packets whose bytes are read.
- **Fix:** The reasons come from the counters, minus their values at the last reset.
- **Cost:** None.
- **Test:** `tests/operations/test_top_reasons.py`.
