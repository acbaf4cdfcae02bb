# A router never learned of a revocation that preceded a recovery

- **Found by:** An independent tester (a model) of the fixes to validation.
- **Symptom:** A router with `pass_until_enrolled` was stopped and revoked, and its registry was recovered from an
  earlier backup. The router then stayed ready, and passed 50 of 50 spoofed packets. `prefix enforce` stayed refused.
- **Cause:** Replicas took revoked keys only from the ledger, which a recovery takes from the backup.
- **Fix:** They also take the keys of the state's [passing routers](../gateway/revoked-router-passes-natively.md).
- **Cost:** It needs protocol version 4.
- **Test:** `test_router_learns_of_its_revocation_after_a_recovery` in `tests/federation/test_stale_states.py`.
