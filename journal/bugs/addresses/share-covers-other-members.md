# A right to send covered another member's nested prefix

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** The sender of a provider's /16 could use a nested /24, also after it had a new owner.
- **Cause:** A share took every address of the prefix that any participant owned.
- **Fix:** It covers the addresses of the prefix's holder. Grants name the shared prefixes, and the holder's region has
  the rest removed before the first command completes.
- **Cost and limits:** It needs protocol version 4. Before it, the leader refuses the cases that it can see.
- **Test:** `ShareCoversNoNestedMember` and `ShareCoversNoWithdrawnAddressesOfTheSendersRegion` in
  `tests/unit/ledger/holder_test.cpp`.
