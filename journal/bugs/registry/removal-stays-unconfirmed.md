# A removal stayed unconfirmed after one border's failure

**Found by.** The developers (models) had recorded it as a limit. Independent testers (models) of the registry and of
recorded histories reproduced it.

**Symptom.** A border died, and the region's only member was removed within 3 s. The command exited 3, and the root
refused new address space, until the border returned.

**Cause.** One border and the member are a quorum, so that the region survives the loss of two borders. After its
removal the member counts as lacking every revision, including the one that would drop the dead border.

**Fix.** Before it saves a change that takes something from a witness's member, the leader queries the witnesses
(`WitnessProbe`). While the unanswered ones and one member are a quorum, the change waits. A witness that is silent for
1.5 s is dropped, and the member still helps to confirm that. The quorum rule is unchanged.

**Cost.** Such a change waits one round trip, and at most 3 s after a witness's failure.

**Limit.** The removal stays unconfirmed if the border fails between its answer and the confirmation, or if it and
the member fail together. No rule inside the alliance can fix that. The two must be a quorum, or the loss of the other two
hosts would stop traffic. The leader cannot tell their failure from a cut after which they renew each other's leases, so a
confirmation could be false. With `witness off`, the operator supplies that knowledge.

A root has no other source for it. Below the root, the parent could act as a fence, because a border forwards only with the
parent's lease too. The region would report the revision, the parent's state would require it of each border, and a border
without the parent's lease would attest nothing. That changes the signed report, the signed state and the lease model. It has
not been attempted.

**Tests.** `tests/failures/test_removal_after_witness_failure.py`. Its case with a failed member was expected to fail. It now expects
that the command names the border, and that `witness off` completes the removal.
