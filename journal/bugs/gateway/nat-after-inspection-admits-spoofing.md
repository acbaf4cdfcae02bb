# NAT led an inspected packet with a spoofed source to an enforced address

- **Found by:** An independent tester (a model).
- **Symptom:** With `dnat` from a prefix on trial to an enforced host, 5 of 5 spoofed packets arrived. So did those for a customer's address that had an IP option.
- **Cause:** The router judges a bare packet at the ingress, before NAT. Whatever it returned counted as validated, so the egress skipped its second check. A sibling link had the same gap.
- **Fix:** The ingress records whether the destination was enforced. If it was not, and is at the egress, the packet is judged again.
  Checking every returned packet twice would have doubled the router's work and its counts during a trial.
- **Cost and limits:** While the kernel has no table, the router sees a bare packet twice. The second check has one filter, and local delivery has none:
  nftables could recognize NAT only by loading connection tracking. `docs/promises.md` states both.
- **Test:** `tests/tun/test_inspected_packets.py`.
