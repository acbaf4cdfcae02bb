# NAT on a TUN gateway delivered spoofed packets

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A port of an enforced address was forwarded to a private address, or redirected to the gateway itself. 50 of 50 spoofed
  packets reached the service. Replies to source NAT had the same gap.
- **Cause:** NAT precedes routing, so the router saw the translated destination, which has no stage.
- **Fix:** nftables undoes the translation just before the packet enters the router, and connection tracking repeats it on the return.
  Skipping NAT in the first pass was rejected, because [rules for an input link](bug-fragments-bypass-nat.md) would no longer match.
  The first attempt broke TCP: a translated reply got a second connection, whose port the kernel changed. A connection label now sends
  such replies through the router untranslated too.
- **Cost and limits:** Three more hooks, not measured, and only on a host with NAT rules, because they turn connection tracking on. They follow
  the host's first NAT rule by about 0.1 s. Forwarded connections of non-members break once, at the upgrade. By reading, a spoofer who guesses a
  member's source port before its first packet can make that connection's replies leave without a tag. A member with more than 256 prefixes is
  approximated by shorter ones, so NAT from another network's address between them can be dropped as `no_route`. The detection of iptables-legacy was not run.
- **Test:** `tests/tun/test_nat.py`.
