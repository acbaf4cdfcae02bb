# A large request on slow links caused elections

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** On links of 10 Mbit/s, a request of 6.5 MB caused four elections and timed out, as did a concurrent small
change.

**Cause.** Heartbeats waited behind the entry on one connection. The command also sent the whole request to each
follower again after every redirect.

**Fix.** A follower counts the progress of an incomplete message from its leader as a heartbeat, and answers it. The
command sends a change only to the leader. The leader also no longer repeats a snapshot, or reconnects, while a large
message is in transit.

**Tests.** `ConsensusTest.LongMessageFromTheLeaderCausesNoElection`, and `tests/failures/test_slow_control_links.py`
(long).
