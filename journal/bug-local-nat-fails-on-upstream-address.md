# NAT to a local port lost everything on an own upstream address

- **Found by:** An independent tester (a model) of the gateways' fixes. No release had the bug.
- **Symptom:** The upstream link was numbered from the member's prefix. With `redirect`, 0 of 20 requests of a
  non-member arrived. With `dnat`, the requests did, and no reply.
- **Cause:** From reading: [such an address](bug-own-upstream-address-not-validated.md) had begun to pass the router,
  which gets only a copy of a local packet. The copy has no connection, and returns on a device without an address to
  redirect to.
- **Fix:** A packet that NAT sends to a local port of an upstream address bypasses the router, and so does its reply.
- **Cost:** After this fix, such a port [took spoofed packets](bug-nat-admits-spoofing.md), and members dropped its replies, as under 0.3.0.
- **Test:** `test_redirect_works_on_an_own_upstream_address` in `tests/tun/test_nat.py`.
