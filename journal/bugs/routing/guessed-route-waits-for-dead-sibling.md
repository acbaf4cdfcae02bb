# A router with unused address space held all packets for its dead sibling

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A member routed only its used subnets. When one of its two routers died, all inbound tagged packets were lost until it
  returned, on TUN and DPDK. Release 0.3.0 loses none.
- **Cause:** Unused space [looks like lost routes](interior-session-loss-drops-tagged.md), so both routers delegated the whole family. A
  delegated packet waited for a sibling that was down, which is right only if the router is known to be unable to deliver it.
- **Fix:** `BatchContext::requires_sibling` decides that for new and for retained packets. A missing route does not count. The tester
  also showed that a DPDK router waited without end if its next hop only omitted its ARP replies. No packet now waits for a sibling that has been down for 2 s.
- **Cost and limits:** If the routes are really lost, so are the packets that arrive
  [while the only sibling stalls](sibling-stall-loses-delegated-packets.md).
- **Test:** `test_router_delivers_a_sparse_family_after_its_siblings_death` in `tests/carrier/test_sparse_inside_routes.py`, and
  `test_last_router_delivers_to_a_next_hop_that_omits_its_replies` in `tests/carrier/test_dpdk_edge_router.py`.
