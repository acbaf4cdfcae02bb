# A gateway cut off the addresses of a `local` route (partly open)

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** The host served a protected range with `ip route add local`. After the conversion, 0 of 50 packets arrived from a non-member, or reached a member. Each `nft flush ruleset` admitted
  about 40 ms of spoofed packets.
- **Cause:** The watcher listed only assigned addresses.
- **Fix:** It also lists the `local` routes of the local table. Unless the router reports a route's first address as unprotected, its prefix passes the router and gets an XFRM block.
- **Cost and limits:** One more list of routes at each check. A route that contains an upstream or unprotected address of the host is ignored.
- **Still open:** The packets from the upstream for an unprotected route are still dropped. The router classifies single addresses, and letting a whole prefix bypass it on that evidence would open a
  protected part of it.
- **Test:** `test_addresses_of_a_local_route_are_validated_behind_both_filters` in `tests/tun/test_host_conditions.py`, and an expected failure after it.
