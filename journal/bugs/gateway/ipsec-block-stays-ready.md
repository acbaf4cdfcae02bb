# A gateway stayed ready while an IPsec policy blocked all forwarding

- **Found by:** An independent tester (a model) of the gateways suspected it, and a developer (a model) reproduced it.
- **Symptom:** The host had `dir fwd action block` for all addresses, with exceptions for its links by `dev`. Such exceptions match no packet for the router's devices, and the router stayed ready.
- **Cause:** The kernel applies these policies before the forward hook, whose counters are the watcher's evidence of a blocking firewall.
- **Fix:** The watcher reports a block without selectors that no applicable exception precedes, if there is one for each IP version that the host or its member uses. A conversion is refused for the same reason.
- **Cost and limits:** Like a firewall that passes some packets, a narrower block is the operator's filter and no fault.
- **Test:** `test_policies_end_readiness_if_they_block_all_forwarding` in `tests/tun/test_host_ipsec.py`.
