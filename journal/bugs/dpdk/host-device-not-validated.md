# A DPDK router's host took spoofed packets

- **Found by:** A developer (a model), who checked [a fix for TUN gateways](../gateway/own-upstream-address-not-validated.md) on the other back end.
- **Symptom:** `host_device` had an enforced address of the member. 50 of 50 spoofed packets reached it, and members dropped its untagged packets.
- **Cause:** The port copied frames between the link and the host before the rules applied.
- **Fix:** The host's IP packets pass the forwarder, as batches with an origin of their own. The rules apply only if the host's address is a protected one of the member.
  Routing protocols and connections from node ports stay exempt at every address of the host, because the next lease depends on them. Output gets a tag if it needs one, and goes
  straight to the inside if it is for the member's own network. Only the address of `outside` and those in `prefixes` get a tag, so that a packet that the kernel has forwarded from
  a management port does not.
- **Cost and limits:** Without a lease, such an address takes no login and no DNS or NTP reply from the upstream. The address of `outside` stays reachable from the inside.
  The effect on the rate was not measured.
- **A later fix:** Tagged packets reach the host through the edge router, which could resolve only the address of `outside`. The port now copies ARP requests and neighbour
  solicitations from the inside to the host, and the host's unicast answers to both sides. Delivering such packets to the host directly would need its addresses in the
  packet path, and would not help when a sibling gets them. `test_member_reaches_a_further_address_of_a_host_device` shows it.
- **A regression:** An independent tester (a model) found that this fix ignored `is_interior`, so the host got no packet from its provider. The batch now carries that property of its link.
  `test_provider_reaches_the_host_device_of_its_customer` in `tests/carrier/test_customers.py` shows it.
- **Test:** `test_own_address_of_a_host_device_is_validated` and `test_host_device_keeps_its_sessions_without_a_lease` in `tests/carrier/test_gateway_addresses.py`.
