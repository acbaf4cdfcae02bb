# A routing rule for an input link stopped applying

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A host with `ip rule add iif uplink table 100` forwarded 0 of 200 packets after the set-up, and was
  ready.
- **Cause:** A packet returns from the router on a TUN device, and its first link is unknown by then.
- **Fix:** Such a rule needs a counterpart for the device. Without one, the conversion is refused before it changes
  anything, and a rule that appears later is a fault. Copying the rule would apply it to the packets of all links of
  that side, which only the operator can judge.
- **Cost and limits:** The operator adds one rule.
- **Test:** `test_rule_for_an_input_link_needs_a_counterpart` in `tests/tun/test_host_conditions.py`.
