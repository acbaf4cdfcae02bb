# A transfer inside a region took a nested prefix from another region

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** The receiver of a provider's prefix could send from a customer's nested prefix, as soon as the alliances
  above had offered that one to the region.
- **Cause:** The region has no registration for the nested prefix, so it counted the offered addresses as a part of the
  covering one.
- **Fix:** The transfer of a prefix that is held in the alliance omits offered addresses, and does not accept them in
  the parent.
- **Cost:** It needs protocol version 4.
- **Test:** `HolderTest.LocalTransferOmitsANestedPrefixThatAnotherAllianceOffers`.
