# A removed router delivered by its last state

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** After a removed member was added again, its router delivered packets that spoofed a later member, for as
long as it was cut off.

**Cause.** The notice of removal replaced the lease for bare packets, and never expired.

**Fix.** The notice lasts 10 s, and the router renews it. A request that adds the router again completes once the router
has the new state, or after 10 s. The first fix dropped every bare packet, which cut an expelled network off from the
Internet.

This remains open for a member that returns with another key while its old router still gets its traffic. A request that
is repeated at a new leader also skips the wait.

**Cost.** A removed router that is cut off from the registry drops non-members' packets. Adding a stopped router again
takes 10 s.

**Test.** `federation/test_stale_states.py::test_readded_members_router_validates_a_later_member`, with an expected
failure for another key.
