# One member's policed class cost another member packets

**Found by.** An independent tester (a model) of validation.

**Symptom.** A link policed DSCP EF. Another member lost 8% of its best-effort packets as `overload`.

**Cause.** The limiter measured the loss of all classes together, and dropped from the heaviest origin.

**Fix.** A DSCP value with less than a fifth of the mean loss is exempt from the limit, unless the path has a queue of
50 ms.

**Cost.** A heavy member in a class that a link prefers is not limited until that class loses packets too.

**Tests.** `LinkChangeTest.PolicedTrafficClassCostsOtherClassesNothing`.
