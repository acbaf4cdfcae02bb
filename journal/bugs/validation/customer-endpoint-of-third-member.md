# A provider cut off a customer whose router has a third member's address

**Found by** an independent tester (a model) of the forwarding rules. No release had this bug.

**Symptom.** The provider listed the address as the manual said, but dropped all tagged datagrams for it as `missing_tag`.

**Cause.** The fix for a [customer without a router](customer-without-router.md) asked whether the address's owner has a router
behind the provider. A link's subnet counted as consent only for the provider's own addresses.

**Fix.** A /32 or /128 entry counts for any owner. So does a link's subnet, for a customer's router in the same alliance.

**Cost.** None known.

**Test.** `carrier/test_customers.py::test_customers_router_has_an_address_of_a_third_member`.
