# An address with host scope was neither validated nor reachable

- **Found by:** An independent tester (a model) of host faults.
- **Symptom:** An enforced address with `scope host` got 0 of 50 genuine packets, and 50 of 50 spoofed ones from an
  unlisted link.
- **Cause:** The gateway skipped addresses by their scope, which in IPv4 only affects source selection.
- **Fix:** It skips such an address only if it is also in a loopback or link-local range.
- **Cost and limits:** None.
- **Test:** `test_address_is_validated_whatever_its_scope` in `tests/tun/test_host_conditions.py`.
