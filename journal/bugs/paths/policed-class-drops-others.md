# One member's policed class cost another member packets

**Found by.** An independent tester (a model) of validation.

**Symptom.** A link policed DSCP EF. Another member lost 8% of its best-effort packets as `overload`.

**Cause.** The limiter measured the loss of all classes together, and dropped from the heaviest origin.

**Fix.** Best-effort packets are exempt from the limit while they have less than a fifth of the mean loss, unless the path
has a queue of 50 ms.

**Cost.** A third DSCP value is still limited together with the policed one.

**Tests.** `LinkChangeTest.PolicedTrafficClassCostsOtherClassesNothing`.
