# NAT on a TUN gateway delivered spoofed packets

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A port of an enforced address was forwarded to a private address, or redirected to the gateway itself. 50 of 50 spoofed
  packets reached the service. Replies to source NAT had the same gap.
- **Cause:** NAT precedes routing, so the router saw the translated destination, which has no stage.
- **Fix:** nftables gives such a packet the hop limit 0, which no forwarded packet has, and the router then drops it if its source is enforced. For
  a local destination, nftables undoes the translation, so that the packet passes the router. Skipping NAT in the first pass was rejected, because
  [rules for an input link](fragments-bypass-nat.md) would no longer match.
- **A wrong fix:** We first undid every translation. Both passes then shared one connection, whose replies needed a label. An independent tester
  (a model) showed that source NAT on the inside link no longer applied, and that one bare packet cost a connection all its tagged replies.
  Another tester (a model) found that `member leave` outran the watcher and lost 9 packets. A router without an enforced address now ignores the flag.
- **Cost and limits:** Three more hooks, not measured, and only on a host with NAT rules, because they turn connection tracking on. They follow
  the host's first NAT rule and a change of stage within a few tenths of a second. A flagged packet loses its hop limit. Over 256 enforced prefixes are
  approximated by shorter ones, so NAT from an address between them can drop members' packets. An ICMP error that the reversal of source NAT gives a local
  address keeps its source.
- **A later fix:** NAT to a local port of an [own upstream address](own-upstream-address-not-validated.md) still bypassed the router. A packet for a local address
  reached the router only as a copy, which loses its connection, and `redirect` cannot apply when it returns. Such a packet is now forwarded into the router instead. It has an
  alias as its destination from before routing until just before its connection is confirmed. [The replies](local-nat-replies-lack-tag.md) pass the router too. Such a port now needs the lease.
- **Test:** `tests/tun/test_nat.py`. The later fix has `test_redirect_on_an_own_upstream_address_admits_no_spoofed_packet`.
