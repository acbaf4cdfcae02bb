# Connection tracking joined a spoofed fragment with validated ones

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** With any `ct` rule on a TUN gateway, 150 of 200 datagrams arrived with an outsider's bytes and a member's
  source.
- **Cause:** The kernel reassembles at priority -400, before a packet reaches the router, and its queues ignore the
  input link. Local delivery did the same for fragments from unlisted links, even without connection tracking.
- **Fix:** A chain at priority -450 marks fragments as untracked until they return from the router. It drops those from
  unlisted links to guarded addresses. Conntrack zones would have turned tracking on for every gateway, and `dup` sets
  Don't Fragment.
- **Cost and limits:** One more hook for each packet, not measured. A stateful firewall sees such fragments as untracked
  on their way into the router. [NAT misses them](bug-fragments-bypass-nat.md). Flowtables were not examined.
- **Test:** `tests/tun/test_fragments.py`.
