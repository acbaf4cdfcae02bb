# `--prune` ended an exclusion

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** Replacing a /16 by its halves cut off the non-member inside it.
- **Cause:** A withdrawal dropped uncovered exclusions before the additions of the same request.
- **Fix:** They are dropped after all changes.
- **Cost and limits:** It needs protocol version 4. Before it, the leader refuses the request.
- **Test:** `ExclusionOutlastsTheReplacementOfItsPrefix` in `tests/unit/ledger/holder_test.cpp`.
