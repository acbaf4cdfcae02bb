# A share that crossed a change of owner lacked those addresses

- **Found by:** A developer (a model), with concurrent procedures in the address model. It was not tried with processes.
- **Symptom:** A region gave a part of a prefix in a prepared transfer to another member, and the root then shared that
  part's covering prefix. The share completed without the part.
- **Cause:** The region asked to end all rights for the addresses with a new holder, and the request arrived after the share.
  The region then checked the share against the new holder, so the share counted as both earlier and later than the change.
- **Fix:** A region ends an unchecked share only if it had received that share before the change. Otherwise it requests
  `kEndCheckedShares`, and its later check decides. A right that the same alliance had before the change still ends, also if
  the concurrent share names it again, because the rights below that alliance were given for the old holder.
- **Cost:** Protocol version 4 has one more kind of request in a child's report.
- **Tests:** `ChangeOfOwnerEndsOnlyTheSharesThatItsRegionHasReceived` in `tests/unit/ledger/holder_test.cpp`, and seed 4374 of
  `AddressModelTest.ConcurrentProceduresOfEarlierBugsAgree`.

Seed 6876 of that test was a fault of the model. Its `prefix unshare` named one address, but the model also ended the rights that a
concurrent share had added. The model now ends only the named rights.
