# An activation ended the protection of an expelled member's prefix

- **Found by:** A developer (a model), by reading.
- **Symptom:** Under version 3, a member inside another member's exclusion was removed. Its prefix stayed protected only until the
  activation.
- **Cause:** Version 3 stores the withdrawn addresses as excluded. Only the reports of that version left them out.
- **Fix:** The activation discards the stored exclusions of withdrawn addresses that are still delegated.
- **Cost and limits:** If 0.3.0 has reported such an exclusion, the state cannot tell it from the removed member's own.
- **Test:** `ActivationKeepsWithdrawnAddressesInsideAnExclusionProtected` in `tests/unit/ledger/migration_test.cpp`.
