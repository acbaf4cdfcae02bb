# Random failures of the process-level tests

**Problem.** Three of four runs of the suite on an idle machine had failed one to three tests, each time other ones.

**Method.** The whole suite ran repeatedly on 10 to 12 CPUs of a machine with a load of 100 to 200, which failed one to three tests per run. Each failure was traced to its cause.

| Test | Cause | Outcome |
|---|---|---|
| The first member's guide lost 12 packets | Product: [a link without carrier](../gateway/carrier-loss-holds-members-packets.md) | Fixed |
| A hung router delivered a late copy | Product: [a stop within a batch](../routing/hung-worker-delivers-late-copy.md) | Fixed |
| A restarted DPDK router lost a packet | Product: [a slow start](../routing/slow-start-returns-without-lease.md) | Fixed |
| A gateway lost packets while ready, after its devices were deleted | Product: it was ready during the repair | Fixed |
| Two IPv6 cases | Testbed: [tentative addresses](tentative-addresses.md) | Fixed |
| An export lacked interface names | Test: nfcapd rotated its file between a name and its records | Fixed |
| The exchange carried 98.7% of 2 s of traffic | Resends after a stall take an upstream | The count is cumulative, and a stall no longer moves whole flows |
| The differential test saw a wrong tag | Test: the peer's real process announced its own nonce. The datagram's queue secret showed which one. | Fixed |
| A benchmark trial reported 0 packets/s without loss | The sink of `card_load.cpp` reads the start time before its ring. After a stall at the start, delays equal the host's uptime. | The test checks the loss. **The sink is not fixed.** |
| A routing outage of 1.28 s, against a limit of 1 s | Probably the kernel's lock for links and routes, since only IPv4 was late | Open. Tests that build networks are spread over the run. Beside the suite, adding an address still took up to 0.58 s. |
| Copies in `test_restart_of_one_gateway_loses_nothing` | Probably resends that were in flight at the `SIGTERM`, which the manual permits | Open, seen once at a load of about 120 |
| Elections in `test_full_routing_table_is_applied_without_an_election` | Not examined | Open, seen once at a load of about 150 |
