# An allowlist firewall withdrew a gateway for good (partly open)

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** Twelve packets to a filtered port withdrew an idle gateway whose firewall passed all TCP and one UDP
  port.
- **Cause:** The probes were only UDP, and nothing else reaches a withdrawn gateway.
- **Fix:** The watcher also sends TCP SYNs. That still misjudged a firewall that blocks the ports 53 and 443, so the probes
  also imitate the last 32 flows that the watcher has sampled behind the firewall.
- **Cost and limits:** One set lookup for each UDP packet and SYN.
- **Still open, with no complete fix:** A firewall that passes only a flow that nobody has sent yet gives the same observations as one that drops
  everything. A ready router would lose traffic behind the second, so the router is unready behind both. It withdraws only beside a ready sibling.
  A watcher that has seen no flow pass has only the probes to those two ports. Probing all ports would flood
  the log of a firewall that does drop everything, and would still miss a list of permitted addresses.
- **Test:** `tests/carrier/test_allowlist_firewall.py`. Its last test is expected to fail.
