# A join waits while all borders are cut off from their registry (open)

**Found by.** An independent tester (a model) that checked recorded requests under faults suspected it, and a developer
(a model) reproduced it.

**Symptom.** With a cut between a region's three borders and its three replicas, a join with new address space exited 3.
A member that joined within the region's space got no packet from another region in 20 s.

**Cause.** The borders are a quorum, and renew each other's leases on the old revision. Members that reach the registry
send them no state, and only a witness's own connection to the leader counts for a confirmation.

**Options.** None was built. Members could relay new states to the borders, which might repair the second case. The
first needs signed acknowledgements and answers to queries that a member relays to the leader.

**Tests.** The partitioned case in `tests/failures/test_join_without_borders.py` is expected to fail.
