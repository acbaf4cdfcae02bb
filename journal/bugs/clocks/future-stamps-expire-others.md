# One peer's future stamps expired other members' packets

**Found by** an independent tester (a model) of the validation core.

**Symptom.** At the memory limit, a peer with stamps 1.4 s ahead made another member lose 96% of its packets.

**Cause.** Eviction passed the present, and the filter refused every stamp up to the newest evicted slot.

**Fix.** An evicted slot refuses only resent packets, unless one of those was delivered in it. Such a slot is kept until
it is 1 s old. If nothing can be evicted, originals pass without an entry, and their slot refuses copies.

**Cost.** During such a flood, other members' resent packets can still be dropped.

**Test.** `DuplicateFilterTest.FutureStampsAtTheMemoryLimitExpireNoPunctualOriginal`.
