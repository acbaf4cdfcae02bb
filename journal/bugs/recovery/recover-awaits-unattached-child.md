# A recovery waited for a child that had not attached

- **Found by:** An independent tester (a model), testing operations.
- **Symptom:** After a recovery, joins and departures in other regions failed or did not complete.
- **Cause:** Only the ledger knew which children had attached, and a backup can be outdated, so the recovery assumed
  that all had.
- **Fix:** From version 4, the signed state has `Participant::admission_revision`, and the recovery follows it. The
  activation sets it for children that have not reported.
- **Cost:** None.
- **Test:** `AdmissionTest.RecoveryAwaitsExactlyTheChildrenThatHaveAttached`.
