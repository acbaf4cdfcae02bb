# A `local` aggregate broke port forwarding into a subnet of it

- **Found by:** An independent tester (a model) of the last fixes. It was a regression of [another fix](local-route-in-other-table.md), which no release had.
- **Symptom:** The table `main` had a `local` /22, and an inside route for a /24 of it. A non-member's connection through `dnat` into the /24 timed out.
- **Cause:** The watcher's lookups missed the /24, so the firewall copied its packets to the router like the host's own input. A copy loses its connection.
- **Fix:** Input for a route outside the table `local` is no longer copied, because the gateway's rules already lead it to the router. The filters of local delivery stay.
- **Test:** `test_port_forwarding_reaches_a_subnet_that_overrides_a_local_route` in `tests/tun/test_local_route_tables.py`.
