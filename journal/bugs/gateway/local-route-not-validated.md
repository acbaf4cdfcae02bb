# A gateway cut off the addresses of a `local` route

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** The host served a protected range with `ip route add local`. After the conversion, 0 of 50 packets arrived from a non-member, or reached a member. Each `nft flush ruleset` admitted
  about 40 ms of spoofed packets.
- **Cause:** The watcher listed only assigned addresses.
- **Fix:** It also lists the `local` routes of the local table, and the router reports their unprotected parts. Those bypass the router until its lease ends. All other parts pass the router and get an XFRM block.
  A first version classified a route by its first address, which left unprotected routes cut off, and a protected part of one with a single filter.
- **Cost and limits:** One more list of routes at each check. The report names at most 4,096 prefixes, and further ones pass the router. Without a lease, a node that listens at the wildcard address is
  reachable in such a route only as a replica of the router's own alliance.
- **Test:** The three tests with `local_route` in their names in `tests/tun/test_host_conditions.py`.
