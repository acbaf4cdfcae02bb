# Port forwarding skipped source NAT on the inside link

- **Found by:** An independent tester (a model) of the gateways' fixes. No release had the bug.
- **Symptom:** With `dnat` to a server and `masquerade` on the inside link, the server saw the client's address. Its
  replies left through another gateway, and 0 of 20 arrived.
- **Cause:** The [first fix for NAT](nat-admits-spoofing.md) undid each translation, so the second pass matched the
  connection of the first. No NAT rule then ran for the real output link.
- **Fix:** A forwarded packet keeps its translation, and gets a flag for the router. Each pass has a connection of its
  own again.
- **Cost:** None beyond that of the linked fix.
- **Test:** `test_spoofed_packet_and_inner_source_nat_leave_port_forwarding_intact` in `tests/tun/test_nat.py`.
