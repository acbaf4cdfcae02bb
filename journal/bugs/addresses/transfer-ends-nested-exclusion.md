# A transfer ended the exclusion of a prefix that stayed

- **Found by:** A developer (a model), with seed 15387 of the address model. It was not tried with processes.
- **Symptom:** A member had a /16, a /24 inside it, and an excluded /23 around that /24. After a transfer of the /16, the /24 was
  enforced, which cuts off its non-member. The cancellation of a transfer to a member, and its leave, had the same effect.
- **Cause:** Only `prefix remove` kept the part of an exclusion that a remaining prefix covers. Every other withdrawal dropped the
  whole exclusion.
- **Fix:** All withdrawals use `trim_exclusions`.
- **Cost:** It needs protocol version 4.
- **Tests:** `ExclusionOfANestedPrefixOutlastsTheTransferOfTheCoveringOne` and its neighbour in `tests/unit/ledger/holder_test.cpp`.

Seed 21029 differs from the model for another reason, which is no bug. The member had excluded a prefix that only a prepared transfer
still covered. `prefix list` shows that exclusion, and it applies when the member registers those addresses. The model ends it.
