# One replica could report a change as complete that nobody had saved

**Found by.** The developers (models) had recorded it as a limit. A developer (a model) examined which promises it breaks.

**Symptom.** A scripted replica answered the command's probe as the leader, and then answered `complete`. The client returned
success for a removal that was on no disk. A follower could do that as well as the leader. This breaks the meaning of exit
status 0, and with it P3 and P4.

**Cause.** The client accepted the first `ChangeReply` from any replica, or from any server that a replica named as the leader.

**Fix.** The client asks each follower for receipts, which the follower derives from its own ledger. A saved or complete change
needs two replicas that agree on its revision (`OutcomeCollector`). So does a refusal, if the request was sent more than once. Only the
replicas of the descriptor and of certified successions count. Two kinds of follower cannot send a receipt, and count without one:
a replica of an earlier release, and one that denies access after a request that can revoke its sender's key.

**Cost.** A command must reach two replicas. If it reaches only the leader, its change is saved, but it exits 3.

## What remains

| A faulty replica | Promise | Outcome |
|---|---|---|
| As the leader, logs a confirmation or a settlement too early | P4, P1, exit status 0 | No fix with three replicas. Followers could demand the witnesses' signatures. But the leader can keep one follower stale, and those two [renew an old revision](../../design/signatures.md#what-three-replicas-cannot-give) whatever the witnesses hold. A verified confirmation would thus guarantee nothing more. |
| As the leader, saves a request that it has refused | Exit status 1 | No fix, for the same reason. It keeps the signed request, and commits it with a follower that has missed the refusal. |
| As the leader, chooses the witnesses | None of its own | Every replica enforces the limits on a selection. Within them, dropping a witness looks to the followers like a cut between it and the leader. A bad choice can end leases only while the registry is down, and helps no removal to be missed that the first row does not. |
| Answers a listing with an old or a false state | Reads are current | No fix for an old state, and open for a false one. See below. |

**Listings.** The agreement of two replicas does not make a read current. A faulty leader saves a change with one follower, and keeps the other
stale. It and the stale follower then answer with the old state, while the third replica is slow. The client gets the same messages as when the
third is dead and nothing has changed, and must then accept the answer. Requiring all three would end every listing while one replica is down.

A certificate could exclude a false whole state, but covers neither a part of one nor its progress. We did not add that check to `member apply` and
`prefix import`. Their changes only lead towards their file, so a false listing makes them omit a change or be refused, as an old one can. The check would
make them wait for a certificate, and fail with a descriptor that can no longer verify one.

**Tests.** `RegistryClientTest.ReportsNoOutcomeThatOneReplicaAloneClaims` and the tests that follow it.
`RegistryClientTest.ReturnsNoLedgerThatOneReplicaAloneClaims` and `ProposalTest.ConfirmationNeedsMoreThanTheLeadersWord` are expected
to fail.
