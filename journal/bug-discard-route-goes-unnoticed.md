# A DPDK router missed a discard route for its whole prefix (partly open)

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** An edge router lost all interior routes, and kept its discard route. Over half of the inbound tagged packets were lost if `outside` was
  one of the member's own addresses, or if the router had restarted since.
- **Cause:** The router notices that the [answers to its probes](bug-one-lost-route-drops-tagged.md) stop. It had never seen any: the edge router
  sent them to the inside, or an earlier process had got them.
- **Fix:** A probe has the dummy source unless `outside` is on the link.
- **Cost and limits:** None.
- **Still open:** The restart. Without earlier answers, this looks like an edge router that sends no ICMP errors, or like unused space. Storing the
  count of answers in the data directory has not been tried.
- **Test:** `test_router_with_a_routed_address_notices_a_discard_route` in `tests/carrier/test_dpdk_edge_router.py`. Its case with a
  restart is expected to fail.
