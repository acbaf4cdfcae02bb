# A firewall that dropped only the router's output went unnoticed

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** Such a gateway stayed ready, and 0 of 200 native packets arrived.
- **Cause:** Packets into the devices counted as having passed, so the watcher sent no probe.
- **Fix:** Those packets have counters of their own. Only the router's output counts as having passed.
- **Cost and limits:** None.
- **Test:** `test_sibling_takes_over_while_the_firewall_drops_only_the_routers_output` in
  `tests/carrier/test_host_faults.py`.
