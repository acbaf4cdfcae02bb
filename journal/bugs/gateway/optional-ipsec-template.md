# An optional IPsec template disabled a filter without a fault

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A policy with priority 0 and `level use` covered a gateway's address. Without a watcher, `nft flush ruleset` alone admitted spoofed packets to it, and the gateway had been ready.
- **Cause:** The check for policies that allow cleartext skipped every policy with a template.
- **Fix:** It skips only those with a required one.
- **Cost and limits:** Such a gateway is unready until the policy has a priority above 0.
- **Test:** `test_policy_with_an_optional_template_counts_as_cleartext` in `tests/tun/test_host_ipsec.py`.
