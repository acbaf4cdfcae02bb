# An equal step of all clocks lost packets

**Found by** an independent tester (a model) of the packet path.

**Symptom.** After a leap second at 500 ms of skew, 16 members lost 112 of about 24,000 packets.

**Cause.** Each router ignored the whole step until its next lease renewal, so two routers differed by the step plus
their skew.

**Fix.** A router ignores at most 0.75 s of a step.

**Cost.** A router whose clock alone steps by more than that follows the rest, up to 0.6 s from its reference.

**Test.** `failures/test_host_clocks.py::test_equal_step_of_all_clocks_loses_no_packet`.
