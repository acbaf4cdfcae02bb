# Members got no reply from a gateway's local service behind NAT

- **Found by:** An independent tester (a model) of recent gateway fixes.
- **Symptom:** `dnat` led a port of an enforced address to an address of the gateway's upstream link. A member's request arrived, and its reply never did.
- **Cause:** The reply bypassed the router, so it had an enforced source and no tag. Through the router, a non-member's reply would have got a second connection when it returned.
  That one collides with the request's, so the kernel changes its source port.
- **Fix:** Every reply whose translated source is enforced passes the router. nftables remembers that source and port for 2 s, and does not track the packets that return with them.
- **Cost and limits:** The host's firewall sees such a reply leave `zm-upstream` as `untracked`. An independent tester (a model) showed that a chain that accepts only
  new and established connections drops it, so the changelog has a step for that. A reply that is in the router while the watcher replaces its tables can be lost.
  [`redirect`](redirect-drops-tagged-packets.md) still fails for members.
- **Test:** `test_destination_nat_to_a_local_port_serves_all_genuine_clients` in `tests/tun/test_nat.py`.
