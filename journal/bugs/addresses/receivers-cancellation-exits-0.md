# A transfer that its receiver had cancelled exited 0

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** After a cancellation on the receiver's side, the repeated command reported `complete`.
- **Cause:** Nothing was left to wait for.
- **Fix:** A cancelled transfer exits 3 and says so. It does not exit 1, because its request was saved.
- **Cost:** The ledger remembers up to 1,024 transfers that have not moved their prefixes.
- **Test:** `HolderTest.CancelledTransferIsNotComplete`.
