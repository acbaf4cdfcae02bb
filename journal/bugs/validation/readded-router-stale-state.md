# A removed router delivered by its last state

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** After a removed member was added again, its router delivered packets that spoofed a later member, for as
long as it was cut off.

**Cause.** The notice of removal replaced the lease for bare packets, and never expired.

**Fix.** A removed router has no lease, like any other. A lease on the notice would not suffice: the member's addresses
stay enforced, it can return with another router, and a removed router may read no newer state.

**Cost.** An expelled member's router drops packets from non-members, unless `deliver_bare_without_lease` is set.

**Test.** `federation/test_stale_states.py::test_removed_router_does_not_take_a_later_member_for_a_non_member`,
`RuleEnumerationTest`.

**Rejected.** Commit a7cf69a kept an expelled network's traffic with non-members, under a notice that lasted 10 s. Spoofed
packets still passed if the member returned with another key, or if its addition was repeated at a new leader.
