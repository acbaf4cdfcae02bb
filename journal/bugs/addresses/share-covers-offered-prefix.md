# A share covered a nested prefix that was being transferred

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** A provider's further sender could spoof a customer whose prefix was moving to the sender's region, also
  after the move.
- **Cause:** The region passed on every right that it had in the provider's prefix. Its grant named the nested addresses
  only among its shares, and not among its transfers.
- **Fix:** The grant names both.
- **Cost:** It needs protocol version 4.
- **Test:** `HolderTest.ShareOmitsANestedPrefixThatIsOfferedToTheSendersAlliance`.
