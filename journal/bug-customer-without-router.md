# A provider relied on a customer without a router (partly open)

**Found by** the project's earlier review, and shown by an independent tester (a model) of the gateways.

**Symptom.** A provider delivered 200 of 200 spoofed datagrams to port 3784 of another member's subnet, which had no
router.

**Cause.** Every member's address in `customer_prefixes` was taken to have its own router behind the provider.

**Fix.** A member of the same alliance counts as such a customer only if the provider lists the address of one of its
routers.

This remains open for a member of another alliance, whose routers are not in the provider's state. Requiring
`hosted_nodes` for it would end the leases of customers that are set up as the manual says.

**Cost.** A customer whose router has another provider's address must be listed too.

**Test.** `carrier/test_foreign_addresses.py::test_provider_validates_for_a_members_subnet_without_a_router`, with an
expected failure for the open case.
