# One lost interior route dropped its tagged traffic (partly open)

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** One of two routers lost the route to one subnet, or a discard route replaced the routes of a DPDK router's
  edge router. Half of the tagged packets for those addresses were lost for as long as that lasted.
- **Cause:** The [8 fixed samples](interior-session-loss-drops-tagged.md) miss a small subnet. A probe that an edge
  router discards looks like one that it routes.
- **Fix:** Workers sample the destinations of tagged packets, and the router surveys those too. A sibling delivers the
  packets for an unrouted destination. Reading all
  routes would not work for DPDK, and takes too long beside a full table. A DPDK router also sends one probe per second with
  a hop limit of 1. If the edge router stops answering those, a sibling delivers that family. Neither check affects readiness.
- **Cost and limits:** A DPDK router with siblings sends up to 200 more probes per second. Every DPDK router parses packets
  of 56 and 96 bytes on its slower path. The rates were not measured again.
- **Still open:** A destination is surveyed only after its first packets, which are lost. Holding them back would delay the
  start of all traffic to a new destination. On a TUN gateway, the kernel's notifications of deleted routes could replace the survey. That has not been built. The survey covers 100 addresses per second, and keeps 2,048. A discard route for a small part of the addresses behind a DPDK router is not
  found, because edge routers limit their ICMP errors to about one per second.
- **Test:** `test_sibling_delivers_the_addresses_of_one_lost_route` and
  `test_sibling_delivers_while_a_discard_route_replaces_the_interior_route` in `tests/carrier/test_host_faults.py`.
  `test_sibling_delivers_the_first_packets_for_a_lost_route` and the DPDK case of
  `test_sibling_delivers_the_addresses_of_one_discard_route` are expected to fail.
