# A recovery onto one new replica left no succession

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** Once one of the two old replicas was down, a router with an empty disk and the old descriptor got no lease.
- **Cause:** The replicas started with the new descriptor, so they saw no change of signers, and kept no certificate for it.
- **Fix:** The recovery stores a succession without signatures. Each replica replaces it with the first certificate that all
  three have signed. Earlier releases skip the unsigned one, so no format changes.
- **Test:** `test_old_descriptor_follows_a_recovery_onto_one_new_replica`.
