# A follower that knew a newer certificate supported leases on its stale version

- **Found by:** A reviewer (a model), who compared the attack of a faulty leader with the proof that three replicas cannot stop it.
- **Symptom:** A faulty leader L completed a change with follower F, and sent follower G only heartbeats. A router that reached L and G kept its
  lease on the old revision without end. L and G could also certify a history without the change, and G went on although F showed it the contradicting certificate.
- **Cause:** The proof needs a cut between F and G. The code did not use their connection. G learnt the newest certificate from F's hello within 2 s, and still
  named its ledger's version in lease replies. It ignored every certificate that was not newer than its own.
- **Fix:** A follower names the higher of the two versions. A certificate has two signatures, so one faulty replica cannot misuse that. Each hello's
  certificate is also compared with the own history, by the rule that already applied to routers' certificates. A replica that has seen a fork signs no state and supports no lease.
- **What remains** is a limit (docs/trust.md). If F and G cannot reach each other, G and its routers see exactly a run in which F is dead and nothing
  has changed, and must continue there. The hello interval also leaves L up to 2 s in which it can certify a fork with G. L can then hide F's certificate from G by showing F the newer one
  first, so only the routers that have the change reveal that fork. Early confirmations rest on the leader's timers, and listings on its word.
- **Not built:** Receipts that wait for the third replica, and signed witness positions in the log. They add three message types and narrow only those last cases.
  Closing all of them takes four replicas with quorums of three.
- **Test:** `StaleFollowerTest`.
