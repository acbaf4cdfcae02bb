# A `local` route in another table admitted spoofed packets (partly open)

- **Found by:** An independent tester (a model) of recent gateway fixes. It is a gap in [an earlier fix](local-route-not-validated.md), and no regression.
- **Symptom:** With `ip route add local PREFIX dev lo table main`, or another table and a rule, 50 of 50 spoofed packets from an unlisted link reached that prefix. Its IPv6 packets for a member were lost.
- **Cause:** The watcher listed only the table `local`, which is the default of that command.
- **Fix:** It also follows the `local` routes of the tables that a rule selects by the destination alone. Lookups of a route's ends and of the member's sample addresses must confirm it.
- **Cost:** The kernel walks all routes at the watcher's start, in each command, after each change of such a route, and every 5 s while one is in use. That was not measured with a full BGP table.
- **Still open:** A route that depends on a mark, source, link or protocol, or that more specific routes override, is left alone. Its addresses also take transit packets, as with a transparent proxy,
  and treating them as the host's would divert those. Reporting a fault would make every such proxy unready.
- **Test:** `tests/tun/test_local_route_tables.py`, whose last test is an expected failure.
