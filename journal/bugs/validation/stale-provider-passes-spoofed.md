# A provider without a lease passed spoofed sources from its new prefix

- **Found by:** An independent tester (a model) of the forwarding rules.
- **Symptom:** A provider gained a prefix while its router was cut off. 50 of 50 outside packets with such a source
  reached a customer that trusts the provider's sources.
- **Cause:** The [first fix](provider-without-lease-passes-spoofed.md) dropped only the sources that the outdated
  state placed behind the router.
- **Fix:** Without a lease, the provider treats a member customer like any other.
- **Cost:** That customer loses its native inbound traffic meanwhile, unless `deliver_bare_without_lease` is on.
- **Tests:** `test_provider_without_a_lease_keeps_its_own_sources_from_its_customer` in
  `tests/federation/test_stale_states.py`, and `RulesTest.ProviderWithoutALeasePassesOnlyTheOutboundTrafficOfAMember`.
