# A router without interior routes lost its tagged traffic

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** One of two routers lost its interior BGP sessions, and kept its carrier. It stayed ready, and half of the
  member's inbound tagged packets were lost, on TUN and DPDK.
- **Cause:** Only carriers and next hops were checked. Delivered packets followed the default route.
- **Fix:** A router with siblings follows the routes to 8 sample addresses of each family. The watcher asks the kernel.
  A DPDK router sends probes with a hop limit of 2, which return only if the edge router routes them upstream. If 7 of 8
  have no route to the inside, a sibling delivers that family. Unused prefixes look the same, so the router is unready
  only if it has had routes and has lost all. It does not withdraw, because that would block the sessions that end the
  fault.
- **Cost and limits:** A DPDK router with siblings sends 40 probes per second and family. A member that routes little of
  its space and has no discard route pays one more hop.
  [A few lost routes and discard routes](one-lost-route-drops-tagged.md) needed further checks.
- **Test:** `test_sibling_delivers_while_the_interior_sessions_are_down`,
  `test_sibling_delivers_the_family_whose_interior_session_is_down` in `tests/carrier/test_host_faults.py`.
