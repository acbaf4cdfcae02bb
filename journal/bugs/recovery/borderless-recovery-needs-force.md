# An alliance without borders could be recovered only with `--force`

- **Found by:** A developer (a model), by reading.
- **Symptom:** With two replicas lost, `registry recover` refused, although the third and the members' routers renewed all leases.
- **Cause:** The command asked only borders, and a replica's witness accepted no administrator.
- **Fix:** It asks the witness of each replica that runs, and sends the members a challenge through it. It needs the quorum that
  a lease needs. The manual now leaves that replica running, which also keeps the traffic flowing.
- **Limit:** With no replica left, no evidence is possible. The replicas alone confirm a removal, so that members cannot block it.
  Members that were cut off just before that removal hold the same states as members whose registry was destroyed at that moment.
- **Cost:** None.
- **Test:** `test_last_replica_and_the_members_attest_a_recovery_without_borders`.
