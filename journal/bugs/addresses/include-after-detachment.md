# `prefix include` after a detachment enforces a part of a member on trial (open)

- **Found by:** An independent tester (a model) of the fix for [exclusions that lost packets](exclusion-loses-packets.md).
- **Symptom:** A member on trial has an exclusion. After `alliance detach`, `prefix include` enforces that range.
- **Cause:** Only the root stores the target stage of an excluded address, and the detached alliance assumes enforced.
- **Attempt:** The alliance assumed the highest stage of the holder's other addresses. Another tester showed that this puts an enforced prefix
  on trial if all of it is excluded. That is worse, so it was undone. A fix needs the target stages in every grant.
- **Tests:** `HolderTest.InclusionAfterADetachmentKeepsATrial` is expected to fail.
  `IncompleteExclusionTest.DetachmentKeepsAnEnforcedStageBesideATrial` fails with the attempt.
