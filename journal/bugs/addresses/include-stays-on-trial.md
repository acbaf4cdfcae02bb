# `prefix include` put an enforced member on trial

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** A range that was excluded during the trial could be spoofed after its inclusion.
- **Cause:** A change of stage applied to owned addresses, which omit excluded ones.
- **Fix:** It applies to all addresses that the participant holds. So does a join on trial.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `IncludedAddressesHaveTheStageOfTheirHolder` in `tests/unit/ledger/holder_test.cpp`.
