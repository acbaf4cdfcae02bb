# NAT rules for an upstream link stopped working (partly open)

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** After a conversion, `oifname uplink ... snat` translated nothing, and `iifname uplink ... dnat` missed members' packets. The status was "in force".
- **Cause:** NAT chains see only a connection's first packet, in its first pass. An outbound packet then leaves on `zm-inside`, and a tagged one arrives there.
- **Fix:** The gateway reads the NAT tables of nftables and iptables-legacy, and follows their chains with a link and with the device in its place. A translation that only the link
  reaches is a conflict, as for a routing rule with `iif`: the conversion is refused, and a running gateway is not ready. So is `masquerade` into the device,
  which takes an arbitrary address, and source NAT of inbound packets. Translating in the second pass is no way out, because the router must see the public
  source to tag a packet. The JSON listing of nftables 1.0.6 was rejected, because it garbles sets with wildcards.
- **Cost and limits:** A gateway with such a rule is unready even if the rule harms none of its traffic. Not examined are links in concatenations or in maps with
  wildcards, link groups, and source NAT that [may be harmless](harmless-nat-rule-unready.md). A DPDK router has no NAT.
  The watcher's unit may now open IP sockets, for the legacy tables, but sends and receives nothing on them.
- **Test:** `tests/tun/test_nat_conflicts.py`. Rules of iptables-nft and iptables-legacy 1.8.9, including some in the form of Docker's and kube-proxy's, were tried by hand.
