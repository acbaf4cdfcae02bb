# A member could exempt a provider's host

**Found by** an independent tester (a model) of the validation core.

**Symptom.** A provider listed an aggregate in `customer_prefixes`. Another member registered one of the provider's
hosts as its `outside`, and 200 of 200 spoofed packets reached it.

**Cause.** Any router with an address in `customer_prefixes` was exempt.

**Fix.** A provider's own address needs a host entry. A subnet of a registered prefix suffices for a customer's router,
if an administrator has set the endpoint.

**Cost.** A provider that lists only an aggregate must add its customer's link.

**Test.** `access/test_endpoints.py::test_aggregate_in_customer_prefixes_exempts_no_host_of_the_provider`,
`NodeTrafficTest`.
