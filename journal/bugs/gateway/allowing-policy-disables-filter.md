# An allowing IPsec policy left one filter for the host's addresses

- **Found by:** The manual listed it. An independent tester (a model) of the gateways reproduced it.
- **Symptom:** With a dead watcher and one allowing input policy, `nft flush ruleset` admitted 200 of 200 spoofed
  packets.
- **Cause:** The host's policy preceded the gateway's blocks, which had the priority 7301.
- **Fix:** The blocks have the priority 0. They match only packets that nftables has not admitted, so the host's
  policies still apply to all others. Nothing can precede an allowing policy with priority 0, so the set-up refuses one
  that covers a guarded address, and the watcher reports it as a fault.
- **Cost and limits:** Such a policy needs another priority. Until it has one, nftables is the only filter for its
  addresses.
- **Test:** `test_allowing_ipsec_policy_leaves_two_filters`,
  `test_allowing_ipsec_policy_that_no_other_can_precede_ends_readiness` in `tests/tun/test_host_conditions.py`.
