# Two alerts missed their conditions

- **Found by:** An independent tester (a model) of the operator's tools.
- **Symptom:** `ZanmereDropRateHigh` was silent at 14,000 drops per second with two reasons.
  `ZanmereRegistryWithoutLeader` was silent while a replaced leader ran.
- **Cause:** The first compared each reason separately. For the second, a retired replica kept reporting its last
  leader.
- **Fix:** The first sums the reasons. A retired replica reports no leader.
- **Cost and limits:** `ZanmereDropRateHigh` has no `reason` label.
- **Test:** `packaging/prometheus/alerts_test.yml` and `tests/operations/test_leader_metric.py`.
