# Routers that were ahead of their registry ignored it

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** After two forced recoveries from the same files, or with two empty disks and an old one, commands exited 0 without
  effect, and spoofed packets passed. Once the registry's revision passed theirs, the routers followed its other history.
- **Cause:** Both recoveries made the same incarnation. The leader counted acknowledgements of revisions that it never had.
- **Fix:** [Every recovery](second-recovery-lowers-version.md) takes its incarnation from the Unix time.
  A router sends its certificate with its `Watch`. If a
  leader lacks a certified revision after a linearizable read, it is unready, proposes nothing and grants no lease. An
  acknowledgement counts only once the ledger has that revision with that digest.
- **Rejected:** Believing a router's bare version would let one member stop its registry. Halting the replicas would also end
  the reads of the audit log, which the operator needs.
- **Cost:** A `Watch` grows by one certificate. Routers of 0.3.0 send none, so at least one must be upgraded for the detection.
- **Tests:** `test_second_recovery_with_the_same_files_reaches_the_routers`,
  `test_registry_that_has_lost_history_confirms_nothing_until_its_recovery`.
