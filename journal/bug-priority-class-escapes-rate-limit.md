# A heavy member with a preferred DSCP value escaped the rate limit

**Found by.** An independent tester (a model) of the fixes, before their release.

**Symptom.** On a link that prefers EF, a heavy member's EF traffic cost a light member up to 80% of its packets.

**Cause.** The [fix for policed classes](bug-policed-class-drops-others.md) exempted every class without loss. A preferred
class loses nothing because it displaces the others.

**Fix.** Only best-effort packets can be exempt. If the preferred traffic alone exceeds the link, the light member can
still lose 75% (three runs), where release 0.3.0 lost under 1%. That remains open, and its cause is not traced.
Disabling the limiter's margins for jitter and random loss changed nothing. Neither did removing the exemption (two runs).

**Cost.** None measured.

**Tests.** `ClassLossesTest` and `tests/failures/test_heavy_member_with_priority.py`.
