# A routing rule for a whole mark missed the router's output

- **Found by:** A developer (a model), while fixing the [first IPsec policy](first-ipsec-policy-applies-late.md).
- **Symptom:** With `ip rule add fwmark 1 table 100`, delivered packets ignored table 100, and the gateway was ready.
- **Cause:** They have the gateway's mark bits while they are routed, and such a rule compares all 32 bits.
- **Fix:** The watcher keeps a copy of the rule that expects those bits. The copy of a rule with `not` skips that rule.
- **Cost and limits:** A change of such a rule reaches the router's output only through the watcher. A rule whose mask omits
  the gateway's bits needs no copy.
- **Test:** `test_rule_for_a_whole_mark_applies_to_the_routers_output` in `tests/tun/test_host_conditions.py`.
