# One bare packet cost a forwarded flow all of its tagged replies

- **Found by:** An independent tester (a model) of the gateways' fixes. No release had the bug.
- **Symptom:** An outsider sent one packet with a member's address and port to a forwarded port. The member's own
  requests then got 0 of 20 replies. A flow whose client's network joined had the same loss.
- **Cause:** The [first fix for NAT](nat-admits-spoofing.md) labelled the connection of a bare packet before the
  router dropped that packet. Tagged packets joined the connection, and its replies left without a tag.
- **Fix:** A forwarded packet keeps its translation, and gets a flag for the router. Each pass has a connection of its
  own again.
- **Cost:** None beyond that of the linked fix.
- **Test:** `test_spoofed_packet_and_inner_source_nat_leave_port_forwarding_intact` in `tests/tun/test_nat.py`.
