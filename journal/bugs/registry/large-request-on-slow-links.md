# A large request on slow links caused elections

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** On links of 10 Mbit/s, a request of 6.5 MB caused four elections and timed out, as did a concurrent small
change.

**Cause.** Heartbeats waited behind the entry on one connection. The command also sent the whole request to each
follower again after every redirect.

**Fix.** A follower counts the progress of an incomplete message from its leader as a heartbeat, and answers it. The
command sends a change only to the leader. The leader also no longer repeats a snapshot, or reconnects, while a large
message is in transit.

**Second cause.** In an alliance without borders the replicas are also witnesses, and they received 167 MB in all. Each got the
new state of 9 MB from every replica, witness and router that had it first. Concurrent changes exited 3 after 30 s.

**Second fix.** An update of over 32 KiB is only offered, and the node requests it from one peer (`OfferQueue`). It adds a
second source after 7 s, so that a faulty one cannot end its lease. A replica's witness takes each state from its own process.
The replicas now receive 20 MB, which is one copy of the request each.

**Cost.** A large update takes one more round trip.

**Third cause.** The tester's link is a local queue of 64 KiB, added to connections that are already open, on a host that uses BBR.
`ss` showed that BBR kept its estimate of 900 Mbit/s. The queue refused each burst, which is no loss to TCP, and the connection waited for
its persist timer. It carried 0.3 MB in 5 s, against 5.6 MB with CUBIC or Reno. A cap on the pacing rate and a reset of BBR did not help.

**Third fix.** A control connection replaces BBR with CUBIC, or with Reno if it lacks the permission. The tester's case passes.

**Cost.** On a long link with random loss, such a host transfers large states no faster than one with the default of Linux.

**Tests.** `ConsensusTest.LongMessageFromTheLeaderCausesNoElection`, `OfferQueueTest`, and
`tests/failures/test_slow_control_links.py`.
