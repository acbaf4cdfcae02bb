# Overlapping joins took more than 20 s

**Found by.** An independent tester (a model) that checked recorded requests under faults.

**Symptom.** While one router had its lease from witnesses, the second and third of three simultaneous joins took 20.4
s.

**Cause.** Their grants waited 5 s for a batch, and then 15.15 s for that router's lease.

**Fix.** A batch waits for at most 3 s.

**Cost.** A stream of new blocks causes more revisions. In [the earlier measurement](../../design/grant-batches.md) without packets,
intervals of 3 s and 5 s used 5.5 and 5.3 cores.

**Tests.** `GrantPacerTest.BatchingAndOneLeaseLeaveASecondOfTheJoinDeadline` and
`tests/federation/test_overlapping_join_deadline.py`.
