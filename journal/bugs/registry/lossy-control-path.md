# A large import ended the lease of a router on a long, lossy path

- **Found by:** An independent tester (a model) of the host environment.
- **Symptom:** At a round trip of 150 ms and 1% loss, an import of 200,000 prefixes stopped a router's traffic for 35 s. Release 0.3.0 lost nothing.
- **Cause:** The update took 2.2 MB on one connection. Since two earlier fixes, that has [segments of 536 bytes](narrow-control-path.md) and
  [CUBIC in place of BBR](large-request-on-slow-links.md), which gives about 43 kB/s there by the Mathis formula.
- **Fix:** The update takes 0.53 MB, and after 1 s all servers share its chunks ([state-transfer.md](../../design/state-transfer.md)).
- **Not done:** Undoing either earlier fix brings its bug back, and BBR would have helped only hosts that have chosen it.
- **Limit:** An update must still arrive within about 12 s. By the same formula, six connections carry 3 MB in that time.
- **Test:** `StateTransferTest.UpdateThatOneConnectionCannotCarryWithinALeaseArrivesInTime`.
