# A firewall that drops only the router's output goes unnoticed (open)

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** Such a gateway stayed ready, and 0 of 200 native packets arrived.
- **Cause:** Packets into the devices count as having passed.
- **Fix:** None yet. Each direction needs counters of its own. Omitting those packets would start probes on a healthy
  gateway with only outbound traffic.
- **Cost and limits:** None.
- **Test:** `test_sibling_takes_over_while_the_firewall_drops_only_the_routers_output` in
  `tests/carrier/test_host_faults.py`. It is expected to fail.
