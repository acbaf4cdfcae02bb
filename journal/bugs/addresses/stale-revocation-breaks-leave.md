# An ended revocation cancelled a later departure

**Found by.** An independent tester (a model) that checked recorded requests under faults.

**Symptom.** A router was revoked and added again, and a replica died. After `member leave`, the router dropped all
native traffic.

**Cause.** The router kept the dead replica's old revocation, and paired each new one with the first other that it
found. The old one did not say that the member had left. It also let a single replica revoke the router.

**Fix.** Revocations that are older than the router's state are discarded. Each flag holds if any two replicas state it.

**Tests.** `ReplicaEvidenceTest.ThirdReplicasOlderRevocationDoesNotCancelADeparture`,
`ReplicaEvidenceTest.OneReplicaCannotRevokeARouterThatWasAddedAgain` and
`tests/life_cycle/test_leave_after_readdition.py`.
