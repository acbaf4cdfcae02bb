# A DPDK router missed a discard route for its whole prefix

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** An edge router lost all interior routes, and kept its discard route. Over half of the inbound tagged packets were lost if `outside` was
  one of the member's own addresses, or if the router had restarted since.
- **Cause:** The router notices that the [answers to its probes](../routing/one-lost-route-drops-tagged.md) stop. It had never seen any: the edge router
  sent them to the inside, or an earlier process had got them.
- **Fix:** A probe has the dummy source unless `outside` is on the link, and the data directory keeps the samples that have had answers. Taking all
  silence for a fault was rejected, because an edge router without ICMP errors would cost every packet a hop.
- **Cost and limits:** A restarted router delegates its packets until two answers have arrived. It keeps doing so if its edge router is later told to
  send none, until the file is deleted. A router whose disk is new, or whose samples change during the fault, still cannot tell.
- **Test:** `test_router_with_a_routed_address_notices_a_discard_route` in `tests/carrier/test_dpdk_edge_router.py`.
