# A provider relied on a customer without a router

**Found by** the project's earlier review, and shown by an independent tester (a model) of the gateways.

**Symptom.** A provider delivered 200 of 200 spoofed datagrams to port 3784 of another member's subnet, which had no
router.

**Cause.** Every member's address in `customer_prefixes` was taken to have its own router behind the provider.

**Fix.** We first required the provider to list one of the member's routers. That could not cover another alliance, whose routers
are not in the provider's state. A second independent tester (a model) also showed two more ways through, with 50 of 50 packets each:

- The subnet's owner had a router in `routing_peers`, which also names the outer end of a session.
- A provider had moved to another region. Its old gateway passed the provider's spoofed sources to every host of a customer that
  trusts them on its interior link.

All three need an exception that covers a customer's ordinary hosts. From protocol version 4 on, it covers only the addresses that
`customer_prefixes` has as a /32 or /128. `routing_peers` no longer makes a member a customer.

**Cost.** A provider must list the nodes of a customer in another alliance before the activation. Otherwise that customer can lose its lease.

**Test.** `carrier/test_foreign_addresses.py::test_provider_validates_for_a_members_subnet_without_a_router`,
`carrier/test_customers.py::test_old_gateway_of_a_moved_provider_passes_no_spoofed_packet_to_the_customer`, `RuleEnumerationTest`.
