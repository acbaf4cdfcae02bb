# `prefix release` enforced a part of a network on trial

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** The provider's router began to drop unregistered sources.
- **Cause:** The root took a child alliance with any enforced address for an enforced network.
- **Fix:** The alliance of the member chooses the stage when it gets the addresses. If they are already enforced and the
  member has `pass_until_enrolled`, it keeps them withdrawn until its own `prefix release`.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `AddressesThatTheRootReleasesAreEnforcedOnlyForAnEnforcedMember` in `tests/unit/ledger/holder_test.cpp`.
