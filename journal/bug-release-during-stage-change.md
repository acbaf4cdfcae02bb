# A release during a change of stage used the earlier stage

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** `prefix release` just after `prefix relax` enforced the released addresses of a member on trial.
- **Cause:** It read the member's granted stage, which lags behind saved requests.
- **Fix:** It includes those requests.
- **Cost:** It needs protocol version 4.
- **Test:** Seed 2114 in `AddressModelTest.ConcurrentProceduresOfEarlierBugsAgree`.
