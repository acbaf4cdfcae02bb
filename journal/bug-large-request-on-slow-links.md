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

**Still open.** The elections are gone, and the request is saved. But in an alliance without borders, the replicas are
also witnesses, and they received 167 MB in all. By the code, each gets the large state from every replica, witness and
router that has it first. The large change was saved but not complete after 80 s, and concurrent changes exited 3 after
30 s. What is left to try: a replica's witness takes the state from its own process, and other nodes delay a large update
to it until it has had time to announce that. `test_small_change_completes_beside_a_large_one_without_borders` is expected
to fail.
