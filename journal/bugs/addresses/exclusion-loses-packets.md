# `prefix exclude` cut the excluded range off

- **Found by:** An independent tester (a model) of the registry and the operator's commands.
- **Symptom:** Members' packets to and from the range were lost for up to 80 ms, and for the whole outage if a registry was down.
- **Cause:** Each alliance took the range from its owner as soon as it knew the exclusion. Routers tagged its packets and required tags until
  the root's grant had returned.
- **Fix:** The range keeps its owner while the root lowers it to announced, one settled step at a time. Each lower alliance takes it from the
  owner only when its parent has. The target stage does not change, so `prefix include` still restores it.
- **Cost:** It needs protocol version 4 up to the root. An exclusion takes two more settlements and 1.5 s. While an alliance is unreachable,
  it waits at the stage that it has reached. Meanwhile, listings show that lower stage, a transfer of the range waits, and its assignment
  on trial is refused.
- **Regressions:** An independent tester (a model) of this fix found three, each while an exclusion waited. A detachment made the lower stage
  permanent. A withdrawal followed by an addition on trial enforced the range. A transfer of exactly the range was saved and never completed. The
  last two commands are now refused. A detached alliance takes enforced for the target of every excluded address, which leaves
  [an older bug](include-after-detachment.md).
- **Tests:** `life_cycle/test_exclusion_traffic.py`, and `ExcludedAddressKeepsItsOwnerWhileAnyAllianceTagsIt` and `IncompleteExclusionTest` in `tests/unit/ledger/holder_test.cpp`.
