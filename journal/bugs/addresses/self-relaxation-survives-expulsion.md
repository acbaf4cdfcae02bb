# A member's own relaxation survived its expulsion

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** Addresses stayed announced after `member remove` if they had been excluded during the relaxation, or if
  an enforcement had only been saved.
- **Cause:** The registry recorded only the owned addresses whose granted stage was enforced.
- **Fix:** It records the held addresses, by the stage that includes saved requests.
- **Cost:** An expulsion also enforces a range that was excluded when a member on trial relaxed itself.
- **Test:** `ExpulsionEnforcesWhatTheMemberHasRelaxedWhileExcludedOrUnenforced` in `tests/unit/ledger/holder_test.cpp`.
