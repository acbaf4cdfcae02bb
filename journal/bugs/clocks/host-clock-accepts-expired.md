# A host's wrong clock validated itself

**Found by** an independent tester (a model) of the validation core, and another that checked recorded histories.

**Symptom.** A host with a router and a replica ran 30 s behind. The restarted router delivered 1,200 of 1,200 replayed,
expired datagrams.

**Cause.** The vote counted the replies so far and the own clock, so one host had two of three votes. Only the leader's
offset made the router ask the other servers.

**Fix.** `ClockReference` gives the own clock no vote. It needs a majority with two replicas or two witness servers, and
any mismatch widens the query. Requiring that always would break restarts while one host is a quorum. In that case the
router waits 3 s for a contradiction, and needs a peer that answers its probes.

**Cost.** A router that reaches only one host validates about 3 s after its first lease. One that starts while two hosts
disagree, and the third is down, drops tagged traffic until one of those faults ends.

**Test.** `failures/test_host_clocks.py::test_host_with_a_router_and_servers_accepts_no_expired_tag`, `HostClockTest`,
`ClockReferenceTest`.
