# A recovery dropped reservations and unconfirmed removals

- **Found by:** An independent tester (a model), from reading the code. A developer (a model) reproduced it on ledgers, not on processes.
- **Symptom:** A recovered ledger had no [reservation](../addresses/join-during-withdrawal.md), so it could assign addresses that the parent was
  withdrawing. An unconfirmed removal was not listed as `removing`, and its name was free.
- **Cause:** `recover_ledger` did not copy those two fields.
- **Fix:** It copies the reservations, and the removals unless the witnesses have a newer state than the backup.
  Another independent tester (a model) found that the program still dropped the removals: it raises the state's incarnation first, so
  every backup looked older. It now raises that of a current backup too.
- **Cost and limits:** Neither is in the state, so this needs a surviving data directory or a backup from that moment.
- **Test:** `RecoveredLedgerTest.KeepsUnconfirmedRemovalsAndReservations`, and `test_unconfirmed_removal_is_listed_after_a_recovery` in
  `commands/test_recovery_evidence.py`.

The tester also suspected that a parent's recovery loses a transfer that the old owner has already applied. `LostRevisionTest` loses each
step of a transfer between two children, and the receiver's repeated request completes it. A receiver that is the parent's own member was not tried.
