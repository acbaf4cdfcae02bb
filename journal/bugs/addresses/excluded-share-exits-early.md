# A share of excluded addresses completed before the sender's alliance had it

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** The next command, one level down, shared a nested member's addresses instead. A real leader first reads
  its parent for up to 3 s, so it also needs a cut.
- **Cause:** The share changed no usable right, so it waited only for the holder.
- **Fix:** It also waits for the sender's alliance.
- **Cost:** It needs protocol version 4.
- **Test:** `HolderTest.ShareOfExcludedAddressesWaitsForTheSendersAlliance`.
