# `--trial` enforces a range whose waiting exclusion was cancelled

- **Found by:** An independent tester (a model) of the fix for [exclusions that lost packets](exclusion-loses-packets.md).
- **Symptom:** While another region was down, an enforced member's range was excluded, included, and added for a new member with `--trial`. It ended
  enforced. It did so before that fix too.
- **Cause:** The region sees a stage below enforced, and does not know that the root is returning the range to its target.
- **Fix:** From version 5, [grants have the target stages](include-after-detachment.md), so a region refuses the addition as the root does.
- **Test:** `IncompleteExclusionTest.AddressOfACancelledExclusionCannotJoinOnTrial`.
