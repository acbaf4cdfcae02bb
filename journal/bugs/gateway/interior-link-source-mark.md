# Proxy ARP on an interior link cut a gateway off from its provider

- **Found by:** An independent tester (a model) of the last fixes. It was a regression of [another fix](proxy-arp-strict-filter.md), which no release had.
- **Symptom:** With `proxy_arp=1` and `rp_filter=1` on an interior link, 0 of 50 IPv4 packets from the provider reached the gateway's upstream address, nor did BGP.
- **Cause:** Those packets have the redirect mark. With `src_valid_mark`, their reverse lookup matched the gateway's rule for the host's own output.
- **Fix:** An interior link keeps its `src_valid_mark`.
- **Cost:** Such a link answers ARP for every address, as in 0.3.0.
- **Test:** `test_proxy_arp_on_an_interior_link_keeps_the_upstream_address_reachable` in `tests/tun/test_host_conditions.py`.
