# A narrower routing rule counted as a counterpart

- **Found by:** An independent tester (a model) suspected it, and a developer (a model) reproduced it.
- **Symptom:** `iif zm-inside to 10.9.0.0/16 table 100` let the set-up accept `iif uplink table 100`, which then missed all
  other packets.
- **Cause:** The [check](input-link-rule-stops-applying.md) compared only the action and the table.
- **Fix:** The counterpart must match every packet that the rule matches.
- **Cost and limits:** Several narrower rules do not count as one counterpart.
- **Test:** `test_rule_for_an_input_link_needs_a_counterpart` in `tests/tun/test_host_conditions.py`.
