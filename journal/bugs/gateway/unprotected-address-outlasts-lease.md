# A gateway's address stayed open after it was enforced

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A loopback address was enforced while the gateway's router was dead or had no lease. 50 of 50 spoofed packets still reached it.
- **Cause:** The watcher kept the router's last report of unprotected addresses for ever.
- **Fix:** The report carries the end of the lease. One second before that, the watcher leads the input of those addresses from upstream links into the
  router, like transit traffic. Routing protocols, replicas and control connections still bypass it, because the next lease depends on them.
  So do [all other nodes of the host](hosted-node-cut-off.md), since a later fix.
  Dropping only the sources that were last known as protected was rejected: it would pass packets that spoof a new member.
- **Cost and limits:** Without a lease, such an address takes no login and no DNS or NTP reply through an upstream link, unless
  `deliver_bare_without_lease` is on. The watcher saves its settings at each renewal. The expiry needs a running watcher, and leaves out unlisted links.
  The addresses of upstream links and of a DPDK router's host [stay open](own-upstream-address-not-validated.md).
- **Test:** `test_address_that_is_enforced_while_the_router_has_no_lease_is_validated` in `tests/carrier/test_gateway_addresses.py`. A test in
  `tests/tun/test_host_addresses.py` shows what still passes.
