# A restart after a tolerated clock step lost all packets to a peer

**Found by** an independent tester (a model) of the validation core, and another that checked recorded histories.

**Symptom.** A router restarted with its clock 1.4 s ahead. It was ready, but a peer at -250 ms dropped all of its
packets.

**Cause.** A new process tagged with its raw clock, which may use up the whole tolerance.

**Fix.** The time in tags stays within 0.6 s of the reference.

**Cost.** None known.

**Test.** `failures/test_host_clocks.py::test_router_that_restarts_after_a_tolerated_step_loses_no_packet`.
