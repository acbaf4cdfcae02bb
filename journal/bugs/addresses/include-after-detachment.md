# `prefix include` after a detachment enforces a part of a member on trial

- **Found by:** An independent tester (a model) of the fix for [exclusions that lost packets](exclusion-loses-packets.md).
- **Symptom:** A member on trial has an exclusion. After `alliance detach`, `prefix include` enforces that range.
- **Cause:** Only the root stores the target stage of an excluded address, and the detached alliance assumes enforced.
- **Attempt:** The alliance assumed the highest stage of the holder's other addresses. Another tester showed that this puts an enforced prefix
  on trial if all of it is excluded. That is worse, so it was undone. A fix needs the target stages in every grant.
- **Fix:** From version 5 at the root, each grant has the target stages of the child's own addresses. They include the requests that an
  alliance in between has acknowledged and not yet passed on, so a child also drops its request as soon as it is acknowledged.
- **Cost:** A child's unenforced ranges are in its state twice.
- **Tests:** `HolderTest.InclusionAfterADetachmentKeepsATrial` and `DetachmentOfAnAllianceAboveKeepsTheTrialOfAnExcludedAddress`.
  `IncompleteExclusionTest.DetachmentKeepsAnEnforcedStageBesideATrial` fails with the attempt.
