# Borders that were cut off from their registry accepted a removed member

**Found by.** The developers (models) had recorded it as a limit. A developer (a model) reproduced it.

**Symptom.** A region's three borders lost their links to its replicas, and a member was removed. Another region still
received that member's packets after 22 s, although a running member had the removal and reached every border.

**Cause.** The borders are a quorum, and renewed each other's leases. A router that reaches its registry keeps its
connections to the borders on standby, on which no state travelled.

**Fix.** A witness server whose registry is overdue asks its clients on standby for a newer state, eight at a time. Every
quorum has a primary witness, so no older revision is renewed once those have the removal. The leader learns that from
[their signed reports](join-waits-for-cut-off-borders.md).

**Cost.** At most 32 messages per second from each such server.

**Limit.** A quorum of witnesses may reach no node that has the removal. It then receives exactly what it would if the
registry and the other routers had failed before any removal. It must act alike in both cases, which leaves three designs.

| Design | Result |
|---|---|
| Witnesses renew no lease | Every registry outage of 15 s stops the alliance's traffic, against P2. |
| The registry refuses a removal that it cannot deliver | The member stays valid at the same routers, and at all others too. The repair of the link no longer removes it. |
| The removal is saved, and the command exits 3 and names the witnesses | Kept. Exit 0 still means that the deadline holds. |

The parent could tell the two cases apart if both sides reach it. That [fence](removal-stays-unconfirmed.md) is not built.

**Tests.** `test_removal_reaches_the_borders_through_a_member` in `tests/failures/test_relayed_changes.py`.
`test_removal_stays_unconfirmed_until_the_witnesses_are_reachable` in `tests/failures/test_leases.py` shows the limit.
