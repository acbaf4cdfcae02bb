# An address that is enforced while its router is down gets spoofed packets (open)

- **Found by:** An independent tester (a model) of the fixes to gateways.
- **Symptom:** 50 of 50 arrived through `dnat` from a routed address to the uplink's address, and from an unlisted link at an address
  of the loopback link.
- **Cause:** The set `expired` has only the host's own addresses, and the input of unlisted links is accepted without a test of it.
- **Fix:** None has been tried. Both paths could be closed when the report expires.
- **Test:** `tests/tun/test_enforcement_without_router.py`, which is expected to fail.
