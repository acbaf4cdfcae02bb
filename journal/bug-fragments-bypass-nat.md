# NAT on a gateway misses fragments (open)

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** With DNAT, or SNAT to a pool address, 0 of 70 fragmented datagrams arrived. Release 0.3.0 passes them.
- **Cause:** Fragments are [untracked](bug-conntrack-joins-spoofed-fragment.md) on their way into the router, where
  those rules apply.
- **Fix:** None yet. The spoofed delivery was worse, so its fix stays. nftables could track the fragments of unprotected
  sources again if it had the protected ranges.
- **Cost and limits:** Rules for `oifname` of an upstream link apply after the router, to reassembled packets.
- **Test:** `tests/tun/test_translated_fragments.py`, which is expected to fail.
