# A cut between the leader and all members ended every lease

**Found by.** An independent tester (a model) that checked recorded requests under faults.

**Symptom.** In an alliance without borders, the routers lost only their links to the leader. All traffic stopped 13 to
19 s later.

**Cause.** The leader dropped every member from the witnesses. The replicas were witnesses only beside a member, so they
stopped attesting too.

**Fix.** Once appointed, the replicas stay witnesses until the alliance has a border. Protocol version 4 records that in
`keeps_replicas`. Before activation the leader keeps one silent router as a witness, which release 0.3.0 understands.

**Cost.** A change needs two replicas' witnesses even if no router runs. Before activation, a replica that fails while
every router is stopped blocks confirmations until it or that router returns.

**Tests.** `AvailabilityTest.LeasesSurviveACutBetweenAllRoutersAndAnyOneReplica` and
`tests/failures/test_leader_partition_witnesses.py`.
