# Two crossing transfers lost an exclusion

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** A prefix moved to another top-level alliance while a nested prefix moved the other way. An excluded
  address of the covering prefix ended up enforced.
- **Cause:** The receiving alliance took the departed nested prefix for a part that had yet to arrive, and delayed its
  own step. Meanwhile it neither held nor offered the excluded address, so the receiver dropped its copy of the
  exclusion.
- **Fix:** A step waits only for the addresses that the parent offers.
- **Cost:** It needs protocol version 4.
- **Test:** Seed 712 in `AddressModelTest.ConcurrentProceduresOfEarlierBugsAgree`.
