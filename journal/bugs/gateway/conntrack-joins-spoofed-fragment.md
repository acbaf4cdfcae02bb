# Connection tracking joined a spoofed fragment with validated ones

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** With any `ct` rule on a TUN gateway, 150 of 200 datagrams arrived with an outsider's bytes and a member's
  source.
- **Cause:** The kernel reassembles at priority -400, before a packet reaches the router, and its queues ignore the
  input link. Local delivery did the same for fragments from unlisted links, even without connection tracking.
- **Fix:** Fragments that the router has not seen have [reassembly queues of their own](fragments-bypass-nat.md). The
  first fix left them untracked, which broke NAT. Those from unlisted links to guarded addresses are dropped. Conntrack
  zones would have turned tracking on for every gateway.
- **Cost and limits:** Two more hooks for each packet, not measured. Flowtables were not examined.
- **Test:** `tests/tun/test_fragments.py`.
