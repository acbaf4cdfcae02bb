# An unlisted link can spoof replies to a gateway's source NAT (open)

- **Found by:** An independent tester (a model) of the fixes to gateways.
- **Symptom:** A client on the gateway used `snat` to an enforced address that the host does not have. 5 of 5 replies with a
  member's source arrived from an unlisted link.
- **Cause:** `drop_unlisted_translations` tests only destination NAT, in the original direction.
- **Fix:** None has been tried. The same rules could apply to replies.
- **Test:** `tests/tun/test_source_nat_replies.py`, which is expected to fail.
