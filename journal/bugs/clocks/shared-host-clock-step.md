# A tolerated step of a shared host cut its router off

**Found by** an independent tester (a model) of the packet path.

**Symptom.** A router and a replica stepped by 1.2 s. All packets to and from a peer at -400 ms were lost, while both
routers were ready.

**Cause.** Of two servers, the one nearer to the own clock became the reference.

**Fix.** The one nearer to the previous reference does, and a mismatch of 0.8 s makes the router ask every server.

**Cost.** None known.

**Test.** `failures/test_host_clocks.py::test_tolerated_step_of_a_host_with_a_router_and_the_leader_loses_no_packet`,
`ClockReferenceTest`.
