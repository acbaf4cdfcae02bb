# A gateway's input rules ignored the original destination of local NAT

- **Found by:** An independent tester (a model) of the gateways' latest fixes. For [`local` routes](local-route-not-validated.md), the first case was a regression.
- **Symptom:** Inside hosts lost a service that `dnat` led from a guarded address to another local one. `dnat` from the upstream's address to a protected one got no reply.
  A BGP session behind `dnat` of port 179 outlasted a withdrawal. The gateway was ready in the first two cases.
- **Cause:** The rules tested the translated address and port. The XFRM block applies to the original address, and a copy for the router loses its connection.
- **Fix:** Translated input from the inside passes the block. A connection to an address that bypasses the router does so in both directions, whatever its local target is. A withdrawal also tests the original port.
- **Cost and limits:** Such a service gets unvalidated packets, as one on the original address would. By reading, readiness after a withdrawal does not wait for a translated session.
- **Two gaps:** Another independent tester (a model) sent 50 of 50 spoofed packets through `dnat` to the upstream's address: from an unlisted link to an enforced address, and from the upstream to one that was
  enforced after the lease had ended. Both rules now test the original destination too. A node behind such NAT from an unprotected address then needs a running router. Replies to the host's own
  translated source pass the XFRM block too. `test_nat_to_a_native_address_admits_no_spoofed_packet` and the test after it show both.
- **Test:** `test_nat_leads_between_a_native_and_a_guarded_address` and `test_withdrawal_blocks_a_routing_session_behind_nat` in `tests/tun/test_nat.py`.
