# An offered transfer kept a right to send that had ended

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** While a prefix was offered to a region, its member could still send from it after `prefix unshare` above,
  or after the owner's withdrawal.
- **Cause:** The region could not tell the offer from a right to send.
- **Fix:** A grant that ends the alliance's right also ends those of its participants.
- **Cost:** It needs protocol version 4.
- **Test:** `HolderTest.UnshareEndsTheRightsBelowAnAllianceThatIsOfferedThePrefix`.
