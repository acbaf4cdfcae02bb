# A DPDK link in the member's own prefix passed no BGP

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** None of 4 BGP connections between `routing_peers` came up, and no drop was counted.
- **Cause:** A packet from the inside to an own address was delivered to the inside. That is right on a TUN gateway,
  whose kernel routes it, but a DPDK router returned it to the edge router.
- **Fix:** On a DPDK router, packets for the link's subnets and routing sessions between `routing_peers` cross the link.
- **Cost and limits:** A DPDK router parses each packet from the inside to an own address. Such packets are rare.
- **Test:** `test_bgp_crosses_a_link_in_the_members_own_prefix` in `tests/carrier/test_dpdk_links.py`.
