# A provider did not validate for the subnet of a routing peer

- **Found by:** An independent tester (a model) of the forwarding rules.
- **Symptom:** A provider listed a member's subnet that had no router, and had a routing session with that member's
  gateway. 50 of 50 spoofed datagrams reached port 520 in the subnet.
- **Cause:** The [first fix](../validation/customer-without-router.md) took a router in `routing_peers` for one behind the
  provider. That list also names the outer end of a session.
- **Fix:** `routing_peers` no longer makes a member a customer.
- **Cost:** None beyond that of the linked fix.
- **Test:** `test_provider_validates_for_a_members_subnet_without_a_router` in
  `tests/carrier/test_foreign_addresses.py`.
