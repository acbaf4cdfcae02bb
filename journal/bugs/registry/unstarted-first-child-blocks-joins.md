# A first child's unstarted borders blocked its parent's changes

**Found by.** An independent tester (a model) that checked recorded requests under faults.

**Symptom.** After `member add --child` at a root without borders, new prefixes stayed pending and removals exited 3
until the child's borders started.

**Cause.** The revision that added the borders made them the only primary witnesses. They were a silent quorum, which
the leader can neither outvote nor drop.

**Fix.** From protocol version 4 on, new borders that would be a quorum by themselves are listed as unstarted, and are
no witnesses. That covers the edge too. The leader appoints a participant's borders once two of them run, or its only
one. It can shorten the list, but cannot extend it. The appointment is an ordinary change of the witness set, so the
safety argument of [witnesses](../../design/witnesses.md) is unchanged.

**Cost.** The appointment takes one more revision.

**Tests.** `ReplicaWitnessTest.FirstBordersReplaceTheReplicasOnceTwoOfThemRun` and
`tests/federation/test_unstarted_first_child.py`.
