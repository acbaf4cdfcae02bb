# A recovered registry waited for a witness that it did not serve

- **Found by:** The simulation, once a developer (a model) had made it recover from old backups.
- **Symptom:** A border was revoked after the backup, in the last revision before the recovery. No later change was confirmed.
- **Cause:** The recovered state named that border in an earlier witness set, but only the lost ledger listed its key as revoked.
  The replicas denied it access, so it could acknowledge nothing.
- **Fix:** A recovery lists every removed router of its witness sets as revoked.
- **Cost:** None.
- **Test:** `RecoveredLedgerTest.ServesAWitnessThatWasRevokedAfterTheBackup`.
