# A host's first IPsec policy applies late (open)

- **Found by:** The manual lists it.
- **Symptom:** For about 0.1 s, or while the watcher is dead, the router's output is exempt from the host's first IPsec
  policy.
- **Cause:** `disable_policy` lets that output pass the default block, and only the watcher ends it.
- **Fix:** None yet. A permanent mark from nftables would close the window, but `nft flush ruleset` would then stop
  traffic on every gateway. A mark from tc has neither weakness, and has not been tried. See
  [gateway.md](gateway.md#the-hosts-own-ipsec-policies).
- **Cost and limits:** Source validation is not affected. Installing one policy before the set-up avoids the window.
- **Test:** `test_first_policy_applies_before_the_watcher_has_seen_it` in `tests/tun/test_host_ipsec.py`. It is expected
  to fail.
