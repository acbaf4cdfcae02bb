# A gateway behind a dropping firewall kept returning to routing

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** It returned 44 times in 30 s, and 38% of the inbound tagged packets were lost.
- **Cause:** The withdrawal reloaded the tables, which reset the counters that showed the fault.
- **Fix:** The fault lasts until a packet passes. The watcher's [probes](../routing/port-filter-causes-withdrawal.md) supply
  such packets during the withdrawal.
- **Cost and limits:** None.
- **Test:** `test_gateway_stays_withdrawn_while_its_firewall_drops_everything` in `tests/carrier/test_host_faults.py`.
