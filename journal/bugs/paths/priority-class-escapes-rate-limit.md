# A heavy member with a preferred DSCP value escaped the rate limit

**Found by.** An independent tester (a model) of the fixes, before their release.

**Symptom.** On a link that prefers EF, a heavy member's EF traffic cost a light member up to 80% of its packets.

**Cause.** The [fix for policed classes](policed-class-drops-others.md) exempted every class without loss. A preferred
class loses nothing because it displaces the others.

If the preferred traffic alone exceeded the link, there was a second cause. The limit released 6% of the link, and best-effort
datagrams then waited longer than their timeout. Their late arrivals counted as no deliveries, so the limiter took them for
a flood, and released no more.

**Fix.** Only best-effort packets can be exempt. Packets that arrive after their timeout count as deliveries (`ReportedLosses`). A new limit on
mostly marked traffic does not rise for 0.6 s, which drains a queue in which datagrams expire. Resends do not make a light origin heavy.

**Cost.** Beside a native flood, mostly marked traffic yields for those 0.6 s each time its limit starts. A lossy channel uses up to 256 KiB more.

**Tests.** `ClassLossesTest`, `PreferredClassTest` and `tests/failures/test_heavy_member_with_priority.py`.
