# A provider without a lease passed its own spoofed sources

**Found by** an independent tester (a model) of the validation core.

**Symptom.** A customer with an interior link was enforced while its provider's router was cut off. That router passed
200 of 200 packets with the provider's source to it.

**Cause.** The rules left every packet for a member customer to that customer's router, which trusts the provider for
such sources.

**Fix.** Without a lease, the provider treats a member customer like any other. A first fix
[dropped too little](stale-provider-passes-spoofed.md).
`deliver_bare_without_lease` had the same flaw for a trial that had ended, and now covers only packets without a stage.

**Cost.** A member customer loses its native inbound traffic while its provider has no lease, unless that setting is on.
With that setting and without a lease, a member on trial gets no bare packets from other members.

**Test.** `federation/test_stale_states.py::test_provider_without_a_lease_keeps_its_own_sources_from_its_customer`,
`RuleEnumerationTest`.
