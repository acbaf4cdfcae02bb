# A recovery from a replica's disk omitted the last change

- **Found by:** An independent tester (a model), as a suspicion. A developer (a model) reproduced it.
- **Symptom:** The replicas died just after `member add` had exited 0. After a recovery from their data directories the member was
  missing. If routers had the change, only its audit entry was missing, and a repetition exited 1.
- **Cause:** The command replayed the log only up to its last certificate, which is logged 0.5 s after its revision.
- **Fix:** It also replays the later entries if they pass through the newest certified state, or lead to it. They need the signatures
  that any replica requires. Of two directories with the same certificate, it takes the one with the later log.
- **Cost:** A request that was never committed, and so exited 3, can take effect. Entries around an uncertified change of the replicas or of
  the recovery key are still left out.
- **Test:** `test_change_from_just_before_the_loss_is_recovered`.
