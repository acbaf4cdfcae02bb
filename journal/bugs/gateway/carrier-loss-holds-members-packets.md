# An upstream link without carrier lost members' packets until BGP converged

- **Found by:** `test_guide_keeps_peering_traffic_on_the_exchange_and_survives_each_link`, which once lost the subscriber's packets of 21 ms.
- **Symptom:** With BIRD paused for 50 ms at each link failure, every run lost all packets to the peer in that time, and none from it.
- **Cause:** The egress program decides on the tag, so the kernel first resolves the next hop of the packet's native route. When a link loses its
  carrier, Linux deletes its neighbor entries and keeps its routes. The packets then wait for an answer to ARP, and never reach the router. Release
  0.4.0 routed them into the TUN device, and did not have this fault. Direct peering was not involved.
- **Fix:** `arp_evict_nocarrier` and `ndisc_evict_nocarrier` are 0 on upstream links. `ignore_routes_with_linkdown` would not do, because BIRD installs
  only one default route.
- **Cost and limits:** An entry that nobody answers fails after at least 8 s (5 s of delay and three probes). A route that outlasts that loses members'
  packets, as it loses all others. A neighbor that returns with another MAC address is found by the same probes, or by its own first request.
- **Test:** `test_upstream_link_without_carrier_loses_no_packet_for_a_member` in `tests/tun/test_link_roles.py`.
- **The guide's test:** its BFD timeout of 300 ms once ended all three sessions on a starved host, which leaves the gateway without a route. Its
  links fail with their carrier, so the timeout is now 6 s.
