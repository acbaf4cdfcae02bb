# NAT rules for an input link miss fragments (open)

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** With `iifname uplink ... dnat`, 0 of 50 fragmented datagrams arrived. Release 0.3.0 passes them.
- **Cause:** Fragments are [untracked](bug-conntrack-joins-spoofed-fragment.md) on their way into the router, where
  such a rule applies.
- **Fix:** None yet. The spoofed delivery was worse, so its fix stays. nftables could track the fragments of unprotected
  sources again if it had the protected ranges.
- **Cost and limits:** SNAT to a pool address had the same symptom. It works since outgoing fragments are untracked too.
- **Test:** `test_destination_nat_translates_fragmented_requests` in `tests/tun/test_translated_fragments.py`, which is
  expected to fail.
