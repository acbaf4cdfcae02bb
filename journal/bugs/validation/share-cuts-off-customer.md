# A share with a provider cut its customer off from the prefix's owner

**Found by** an independent tester (a model) of the forwarding rules. No release had this bug.

**Symptom.** After `prefix share`, the provider dropped the tagged datagrams between the owner's router and its customer.

**Cause.** The fix for a [provider without a lease](provider-without-lease-passes-spoofed.md) counted every address from which
the provider may send as one that is only behind its gateway.

**Fix.** Shared addresses no longer count.

**Cost.** None known.

**Test.** `carrier/test_customers.py::test_share_with_a_provider_keeps_the_owners_traffic_with_its_customer`.
