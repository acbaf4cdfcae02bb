# Harmless NAT rules made a gateway unready

- **Found by:** An independent tester (a model) of the latest fixes. No release had the bug.
- **Symptom:** A container's or VPN's `masquerade` rule made the router unready once its link was down. So did rules with a set or range of sources, with a container's destination,
  for the host's own packets, or in a dormant table.
- **Cause:** The [check of NAT rules](nat-rule-for-link-misses.md) took a rule for one on transit packets unless a single source prefix proved otherwise. The default route counted as a transit route.
- **Fix:** A source NAT rule counts only on evidence. Its sources and destinations, including sets and ranges, need a route on a listed link that is not the default route,
  or must contain an inside link's address or a sample of the member's. A rule behind a condition that is not examined is harmless, and so is a dormant table.
- **Cost:** Source NAT behind such a condition (a mark, an iptables match extension, an excluded source, a concatenation), or for an address that only the default route covers,
  can again stop working without a fault. The README lists this. Since a later change, `ct state new` and the extensions `tcp`, `udp` and `multiport` are examined.
- **Destination NAT** for an upstream link counts behind any condition, on purpose. No test of a mark, a state or a socket keeps members' packets from needing the same translation, and
  the remedy, to name `zm-inside` too, harms no packet. Ignoring such rules would hide most port forwardings of iptables. A [broader counterpart](broader-nat-rule-refused.md) was a bug.
- **Test:** `test_status_names_only_the_nat_rules_that_a_gateway_breaks` in `tests/tun/test_nat_conflicts.py`, and an expected failure there for the cost.
