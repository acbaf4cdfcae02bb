# A join waited while all borders were cut off from their registry

**Found by.** An independent tester (a model) that checked recorded requests under faults suspected it, and a developer
(a model) reproduced it.

**Symptom.** With a cut between a region's three borders and its three replicas, a join with new address space exited 3.
A member that joined within the region's space got no packet from another region in 20 s.

**Cause.** The borders are a quorum, and renewed each other's leases on the old revision. Members that reached the registry
sent them no state, and only a witness's own connection to the leader counted for a confirmation.

**Fix.** The borders [fetch the state from the members](removal-misses-cut-off-borders.md). While a revision is
unsettled, the leader also sends a challenge to the silent routers through the witnesses (`PositionProbe`). Each signs it
with its revision and an identifier of its process. That identifier takes the place of the connection in the rule that a
witness must answer again after its acknowledgement, so the rules of confirmation and settlement are unchanged. A relay
can only withhold a report.

**Cost.** Two control messages, which release 0.3.0 ignores. While a silent router delays a revision, each witness gets
four queries per second.

**Tests.** The partitioned case in `tests/failures/test_join_without_borders.py`, `PositionQueryTest`, and
`AvailabilityTest.ChangeSettlesWhileEveryWitnessServerIsCutOffFromTheRegistry`.
