# A recovery counted former witnesses

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** `registry recover` without `--force` undid a confirmed removal, if the borders that the backup names had been
  removed or switched off, and ran again.
- **Cause:** Any border that sent a state counted towards the quorum, although it could not have renewed a lease.
- **Fix:** The command sends each border a lease request, and counts only those that attest their state. That needs no new
  message, so it works with borders of earlier releases. A new field in `Watch` would not have.
- **Cost:** If the borders all restarted after the loss of the replicas, a recovery needs `--force`.
- **Tests:** `test_borders_of_a_removed_child_are_no_evidence`, `test_borders_that_were_switched_off_are_no_evidence`.
