# A cancelled transfer refused a leave

- **Found by:** A developer (a model), with the address model. It was not tried with processes.
- **Symptom:** `member leave` exited 1 because of a transfer to the member that was already cancelled.
- **Cause:** A member can also receive its own addresses while they are being transferred away. `validate_departure_start` took
  those inside the cancelled prefix for incoming ones.
- **Fix:** The check omits the addresses that the member owns.
- **Test:** Seed 9580 of `AddressModelTest.SequencesOfEarlierBugsAgree`.
