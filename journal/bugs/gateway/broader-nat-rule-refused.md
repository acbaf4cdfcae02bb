# A NAT rule with a broader counterpart was refused

- **Found by:** A developer (a model) of the [check of NAT rules](nat-rule-for-link-misses.md). No release had the bug.
- **Symptom:** `iifname uplink tcp dport 80 dnat` beside `iifname zm-inside ip protocol tcp dnat` works, but the conversion was refused, or the router was unready.
- **Cause:** The conditions of the two rules were compared as one text.
- **Fix:** Each test of a header field becomes a list of intervals. A rule for the device is a counterpart if each of its tests contains one of the link's rule, or equals it.
- **Cost and limits:** A rule without an equal counterpart is compared with every rule for the device. Negations, concatenations and iptables match extensions must still be equal
  or absent, and several rules do not add up to one counterpart. Only rules of nftables were tested.
- **Test:** `test_conversion_accepts_a_broader_rule_for_the_device` and `test_status_names_only_the_nat_rules_that_a_gateway_breaks` in `tests/tun/test_nat_conflicts.py`.
