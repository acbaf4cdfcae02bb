# A provider relied on a customer without a router

**Found by** the project's earlier review, and shown by an independent tester (a model) of the gateways.

**Symptom.** A provider delivered 200 of 200 spoofed datagrams to port 3784 of another member's subnet, which had no
router.

**Cause.** Every member's address in `customer_prefixes` was taken to have its own router behind the provider.

**Fix.** We first required the provider to list one of the member's routers. That could not cover another alliance, whose routers
are not in the provider's state. It also left open a [routing peer's subnet](../routing/routing-peer-admits-spoofing.md) and a
[moved provider's customers](moved-provider-passes-spoofed.md).

All three need an exception that covers a customer's ordinary hosts. From protocol version 4 on, it covers only the addresses that
`customer_prefixes` has as a /32 or /128.

**Cost.** A provider must list the nodes of a customer in another alliance before the activation. Otherwise that customer can lose its lease.

**Test.** `carrier/test_foreign_addresses.py::test_provider_validates_for_a_members_subnet_without_a_router`,
`RuleEnumerationTest`.
