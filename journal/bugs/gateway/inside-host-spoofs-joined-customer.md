# An inside host spoofed a customer that had joined while its provider had no lease

- **Found by:** An independent tester (a model) of the forwarding rules.
- **Symptom:** A listed customer became an enforced member while its provider's router was cut off. A host on another inside link
  sent with the customer's source, and 50 of 50 packets reached a host of the provider.
- **Cause:** The router sent a non-member's packet upstream without a look at its lease, and a TUN gateway routed it back inside.
- **Fix:** Without a lease, such a packet to the member's own address gets the verdict of a bare packet from the outside.
- **Cost:** Customers that are no members do not reach the provider's hosts through a router without a lease, like all other
  non-members, unless `deliver_bare_without_lease` is on.
- **Tests:** `RulesTest.ProviderWithoutALeasePassesNoCustomerToItsOwnHosts`, and
  `test_provider_without_a_lease_drops_the_source_of_a_customer_that_has_joined` in `tests/federation/test_stale_states.py`.
