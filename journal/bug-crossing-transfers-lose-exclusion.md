# Two crossing transfers lose an exclusion (open)

- **Found by:** A developer (a model), with concurrent procedures in the address model. It was not tried with processes.
- **Symptom:** A prefix moves to another top-level alliance while a nested prefix moves the other way. An excluded
  address of the covering prefix ends up enforced.
- **Cause:** Not traced.
- **Test:** `AddressModelTest.CrossingTransfersKeepAnExclusion` expects the mismatch.
