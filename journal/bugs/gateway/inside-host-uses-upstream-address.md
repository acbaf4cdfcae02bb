# An inside host could use the upstream router's address

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A DPDK link's subnets were another member's and enforced. A subscriber sent ordinary UDP with the upstream router's IPv6 address.
- **Cause:** [An earlier fix](inside-host-uses-link-address.md) took `routing_peers`, and every /32 or /128 in `prefixes`, for the edge router's
  addresses. Both lists also name the upstream router, and only `outside_next_hop` was excepted.
- **Fix:** `routing_peers` no longer counts, and a /32 or /128 counts only within a wider entry. Routing sessions have their own exception, and the
  router learns the edge router's other addresses from ARP and neighbour discovery. A TUN gateway's links have no such addresses.
- **Cost:** After a start, the first packets from those addresses can be lost, unless they belong to a routing session or are ICMP errors.
- **Test:** `test_inside_host_cannot_send_with_the_upstream_routers_address` in `tests/carrier/test_foreign_addresses.py`.
