# An outsider could withdraw a gateway from routing

- **Found by:** Two independent testers (models), of the gateways and of host faults.
- **Symptom:** Ten packets to a filtered port of an idle gateway ended its BGP sessions.
- **Cause:** Ten consecutive drops counted as a firewall that drops everything.
- **Fix:** Such drops only make the watcher write TCP and UDP probes into both devices. The fault exists if the firewall
  drops those too. The gateway's last chain counts and drops the probes.
- **Cost and limits:** The firewall must pass [one of the probes](../gateway/allowlist-firewall-withdraws-for-good.md).
- **Test:** `test_packets_to_a_filtered_port_withdraw_no_gateway` in `tests/carrier/test_host_faults.py`.
