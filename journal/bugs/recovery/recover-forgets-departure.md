# A recovery forgot a departure

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A member left while its router was down. After a recovery from an earlier backup, that router dropped all traffic.
- **Cause:** Replicas told a router of its departure only from the ledger's revoked keys, which a recovery takes from the backup.
- **Fix:** They also consult the departed keys of the signed state.
- **Test:** `test_router_that_left_after_the_backup_passes_native_traffic`.
