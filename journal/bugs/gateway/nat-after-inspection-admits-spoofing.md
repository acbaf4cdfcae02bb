# NAT led an inspected packet with a spoofed source to an enforced address

- **Found by:** An independent tester (a model).
- **Symptom:** With `dnat` from a prefix on trial to an enforced host, 5 of 5 spoofed packets arrived. So did those for a customer's address that had an IP option.
- **Cause:** The router judges a bare packet at the ingress, before NAT. Whatever it returned counted as validated, so the egress skipped its second check. A sibling link had the same gap.
- **Fix:** The device's program notes whether the destination of a returned packet is enforced. If it is not, but is at the egress, the packet is judged again.
  Checking every returned packet twice would have doubled the router's work and its counts during a trial.
- **Wrong first fix:** The note was taken at the ingress, and stored for the flow. For 3 s after an address became enforced, that flow's tagged packets
  then looked as if NAT had changed them, and were dropped.
- **Three further paths:** A packet whose resume point had expired during a pause, or had been evicted by a flood, counted as tagged. A longer lifetime closed only the first case.
  The router now returns every inspected packet through `zm-upstream`, so `zm-inside` takes only packets that had a tag, and needs no lookup.
  IPv6 fragments with another extension header counted as the host's own output. And `br_netfilter` translated frames for an unknown MAC address, which the port had not judged.
- **Cost and limits:** While the kernel has no table, the router sees a bare packet twice. The second check has one filter, and local delivery has none:
  nftables could recognize NAT only by loading connection tracking. `docs/promises.md` states both.
- **Test:** `tests/tun/test_inspected_packets.py` and `tests/tun/test_nat_corner_cases.py`.
