# `--trial` enforces a range whose waiting exclusion was cancelled (open)

- **Found by:** An independent tester (a model) of the fix for [exclusions that lost packets](exclusion-loses-packets.md).
- **Symptom:** While another region was down, an enforced member's range was excluded, included, and added for a new member with `--trial`. It ended
  enforced. It did so before that fix too.
- **Cause:** The region sees a stage below enforced, and does not know that the root is returning the range to its target.
- **Attempt:** None. The root refuses such an addition, but a region needs the target stages in its grants.
- **Test:** `IncompleteExclusionTest.AddressOfACancelledExclusionCannotJoinOnTrial` is expected to fail.
