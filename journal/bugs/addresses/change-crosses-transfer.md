# A move discarded what the old owner's region had saved

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** While the region was cut off from its parent, it saved a nested prefix, a share, an exclusion or a change
  of stage. Step 4 of a prepared transfer then moved the prefix without that change, and every command exited 0.
- **Cause:** The parent moved a prefix on the holder's last report. It also overlooked an exclusion in the revision that
  ended its quarantine.
- **Fix:** A grant names the accepted addresses, and the alliances that hold them then refuse changes to them. The move
  waits until that grant is settled below the holder, whose reports then have every earlier change.
- **Cost:** It needs protocol version 4. Step 4 takes one more settlement, and the prefix stays with its owner while the
  owner's registry is unreachable.
- **Regression:** A blocked transfer [refused two changes of stage](blocked-transfer-refuses-stages.md).
- **Tests:** `MoveWaitsForTheChangesThatACutOffRegionHasSaved` and `RegionRefusesChangesOnceItKnowsOfTheAcceptance` in
  `tests/unit/ledger/holder_test.cpp`.
