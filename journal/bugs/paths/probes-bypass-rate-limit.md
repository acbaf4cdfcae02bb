# Probes for the leader bypassed the limit on reads

- **Found by:** A developer (a model), who reproduced a suspicion from reading the code.
- **Symptom:** A member's key could make the leader run linearizable reads without limit.
- **Cause:** The probe that precedes a change was exempt, so that a member's listings could not delay its changes.
- **Fix:** Probes have their own budget, of the same size.
- **Cost:** None.
- **Test:** `test_probes_for_the_leader_are_limited_per_key`.
