# A moved provider's old gateway passed the provider's spoofed sources

- **Found by:** An independent tester (a model) of the forwarding rules.
- **Symptom:** After step 4 of a move, 50 of 50 outside datagrams with the provider's source reached port 520 of a
  customer's host.
- **Cause:** The old gateway no longer counted that source as one behind it. It left possible node traffic to the
  customer's router, which trusts the provider's sources on its interior link.
- **Fix:** From protocol version 4 on, [that exception](customer-without-router.md) covers only the addresses that
  `customer_prefixes` has as a /32 or /128.
- **Cost:** None beyond that of the linked fix.
- **Test:** `test_old_gateway_of_a_moved_provider_passes_no_spoofed_packet_to_the_customer` in
  `tests/carrier/test_customers.py`.
