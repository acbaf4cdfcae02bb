# A decapsulated packet inherited the mark of the router's output

- **Found by:** A developer and an independent tester (models), each in a review of the fix for the [first IPsec policy](first-ipsec-policy-applies-late.md).
- **Symptom:** After `nft flush ruleset`, a gateway without its watcher forwarded spoofed packets out of an unlisted VXLAN tunnel.
  With intact tables, the host's answer to a ping in that tunnel was lost.
- **Cause:** The new tc filter marked the validated outer packet, and the kernel keeps the mark when it decapsulates.
- **Fix:** That filter sets a mark value of its own, which nftables clears. An XFRM policy blocks all input with that value.
  nftables also clears the gateway's mark bits on every packet from another link.
- **Cost and limits:** While the tables are absent, the host itself receives nothing from its router.
- **Test:** `test_decapsulated_packet_is_not_forwarded_without_nftables` in `tests/tun/test_host_ipsec.py`.
