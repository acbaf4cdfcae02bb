# A recovery dropped a saved join that one replica still had

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A join was saved while no router could be reached, and two replicas were then lost. The recovery omitted it.
- **Cause:** The command read no replica's data, and the manual's first step moved that away.
- **Fix:** `--backup` also takes a data directory, and replays its log up to the newest certificate in it. Later entries may
  never have been committed, so their revisions could outrank a confirmed removal. A certificate reaches the log 0.5 s after
  its revision.
- **Test:** `test_surviving_replica_supplies_a_change_that_no_router_has`.
