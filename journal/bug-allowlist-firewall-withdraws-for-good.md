# An allowlist firewall withdrew a gateway for good

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** Twelve packets to a filtered port withdrew an idle gateway whose firewall passed all TCP and one UDP
  port.
- **Cause:** The probes were only UDP, and nothing else reaches a withdrawn gateway.
- **Fix:** The watcher also sends TCP SYNs.
- **Cost and limits:** A firewall must pass one of the probes.
- **Test:** `tests/carrier/test_allowlist_firewall.py`.
