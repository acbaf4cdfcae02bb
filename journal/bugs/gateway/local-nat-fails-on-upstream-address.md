# NAT to a local port lost everything on an own upstream address

- **Found by:** An independent tester (a model) of the gateways' fixes. No release had the bug.
- **Symptom:** The upstream link was numbered from the member's prefix. With `redirect`, 0 of 20 requests of a
  non-member arrived. With `dnat`, the requests did, and no reply.
- **Cause:** From reading: [such an address](own-upstream-address-not-validated.md) had begun to pass the router,
  which gets only a copy of a local packet. The copy has no connection, and returns on a device without an address to
  redirect to.
- **Fix:** At first, such packets and their replies bypassed the router. The port then [took spoofed packets](nat-admits-spoofing.md),
  and [members dropped its replies](local-nat-replies-lack-tag.md). Since the fixes of those two bugs, both directions pass the router.
- **Cost:** See there.
- **Test:** `test_redirect_on_an_own_upstream_address_admits_no_spoofed_packet` in `tests/tun/test_nat.py`.
