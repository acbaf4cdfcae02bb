# One routing test had an outage of 3.03 s (cause unknown)

- **Found by:** A developer (a model), in one run on a busy host. Its logs were not kept.
- **Symptom:** A router lost its lease while BGP sessions crossed it. The loss lasted 3.03 s instead of 0.3 s.
- **Attempt:** 109 further runs had outages of at most 0.37 s. 89 of them were confined to one CPU, at load averages of up to 180. 130 runs of
  the [test that kills a router](../tests/routing-test-starts-without-routes.md) had at most 0.61 s.
- **Suspects:** BFD's initial detection time is 3 s. However, the test has waited for the negotiated time at least 12 s earlier, and BIRD 2.0.12
  keeps the initial one for only one round trip of a session that is up. Its main loop can [sleep for 3 s](../../design/routing-withdrawal.md), but by reading not
  while it ends a session. BIRD does log that end before it changes the routes, and its log was a file on a disk that all tests share.
- **Change:** The testbed's daemons now log through a pipe. A stalled write would explain both failures, but none was observed.
- **Test:** `test_router_without_a_lease_withdraws_and_still_gets_the_next` in `tests/carrier/test_routing.py`.
