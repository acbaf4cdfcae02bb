# A host's first IPsec policy applied late

- **Found by:** The manual listed it.
- **Symptom:** For about 0.1 s, or while the watcher was dead, the router's output was exempt from the host's first IPsec
  policy.
- **Cause:** `disable_policy` let that output pass the default block, and only the watcher ended it.
- **Fix:** The devices are never exempt. Their packets always pass the default block by a mark. nftables sets it, and so
  does a tc filter, so that `nft flush ruleset` stops no transit traffic. An nftables table with the `owner` flag would
  have made a saved ruleset unloadable. The mark needed [copies of some routing rules](whole-mark-rule-misses-output.md).
- **Cost and limits:** One policy lookup, one tc filter and one hook more for each packet, not measured. The watcher's unit
  has `CAP_BPF`. Where the kernel refuses the filter, a flush stops traffic until the watcher has restored the tables.
- **Test:** `test_first_policy_applies_before_the_watcher_has_seen_it` and
  `test_transit_traffic_passes_without_nftables_and_the_watcher` in `tests/tun/test_host_ipsec.py`.
