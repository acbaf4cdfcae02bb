# A routing rule without effect made gateways unready

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** `ip rule add iif LINK lookup main` on both gateways disabled their failover.
- **Cause:** Each `iif` rule without a counterpart was a fault.
- **Fix:** A rule for the main table is no fault if the packet reaches that table anyway.
- **Cost and limits:** A real conflict on all gateways still leaves none ready.
- **Test:** `tests/tun/test_harmless_input_link_rule.py`.
