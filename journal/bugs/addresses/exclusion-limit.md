# Siblings used up the limit on exclusions

- **Found by:** It was a known limit. An independent tester (a model) of address administration reproduced it.
- **Symptom:** One exclusion of a fifth region had no effect, and blocked that region's changes of stage.
- **Cause:** All children shared one limit, and an excess discarded every request of the report.
- **Fix:** Each child can always use an equal share of the limit. Its other requests are applied, and only the excess
  exclusions stay unsettled.
- **Cost and limits:** It needs protocol version 4. A parent can hold more than 262,144 excluded ranges.
- **Test:** `SiblingsCannotUseUpTheLimitOnExclusions` in `tests/unit/ledger/holder_test.cpp`.
