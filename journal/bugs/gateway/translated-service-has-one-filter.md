# One filter alone guards a local service behind NAT from a routed address (open)

- **Found by:** An independent tester (a model) of the fixes to gateways.
- **Symptom:** With a dead watcher, `nft delete table ip zanmere` admitted 50 of 50 spoofed packets.
- **Cause:** The XFRM block tests the destination before NAT, and exists only for the host's own guarded addresses.
- **Fix:** None has been tried. A host with NAT rules could block the other protected addresses too.
- **Test:** `tests/tun/test_nat_single_filter.py`, which is expected to fail.
