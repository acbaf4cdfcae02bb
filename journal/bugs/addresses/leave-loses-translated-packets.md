# A leave lost members' packets behind NAT

- **Found by:** An independent tester (a model) of the gateways' fixes. No release had the bug.
- **Symptom:** A member with `dnat` from an enforced address left. At 1,000 packets/s, its router dropped 9 consecutive
  packets as `missing_tag`.
- **Cause:** Senders omitted their tags before the watcher had learned of the lower stage, so the host still
  [flagged](../gateway/nat-admits-spoofing.md) their packets.
- **Fix:** A router without an enforced address ignores the flag.
- **Cost:** None known.
- **Test:** `test_leave_loses_no_translated_packet` in `tests/tun/test_nat.py`.
