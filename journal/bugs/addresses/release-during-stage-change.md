# A release during a change of stage used the earlier stage

- **Found by:** A developer (a model), with concurrent procedures in the address model, and an independent tester (a
  model) of address administration.
- **Symptom:** `prefix release` just after `prefix relax` enforced the released addresses of a member on trial. In other
  orders, a part of an enforced member stayed open to spoofing.
- **Cause:** It read the granted stages, which lag behind saved requests.
- **Fix:** It includes those requests.
- **Cost:** It needs protocol version 4.
- **Tests:** Seed 2114 in `AddressModelTest.ConcurrentProceduresOfEarlierBugsAgree`, and
  `HolderTest.ReleaseEnforcesAddressesWhoseRelaxationIsOnlySaved`.
