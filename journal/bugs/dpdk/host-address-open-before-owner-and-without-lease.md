# A router's own host took spoofed packets while it did not know that its address was its own

- **Found by:** A developer (a model), with a prototype of the gateway's kernel programs, which used the same rule.
- **Symptom:** Spoofed packets reached an enforced address of a DPDK router's `host_device` in two cases. The address was enforced and
  had no owner yet, or it had been enforced while the router was down and the router had no lease yet.
- **Cause:** `classify_host_input` validated only the addresses that the installed state gave to the own member, and took every other one
  for the upstream's.
- **Fix:** The rule now asks for the opposite evidence. It skips the validation only if a state under a lease shows that the address is
  unprotected, not enforced, or another participant's. Without a lease, a host address is closed like a subscriber's.
- **Cost:** Without a lease, an address that the upstream has assigned takes no login from the outside either, unless `pass_until_enrolled` or
  `deliver_bare_without_lease` is set. Routing sessions, node ports and replies of the known replicas pass. A wrong clock does not end the lease, so NTP works.
- **Test:** `HostRulesTest`, and `test_host_device_address_that_is_enforced_while_the_router_is_down_is_validated` in `tests/carrier/test_gateway_addresses.py`.
