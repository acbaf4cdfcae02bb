# Proxy ARP stopped beside a strict reverse path filter

- **Found by:** An independent tester (a model) of recent gateway fixes. It was a regression of [another fix](proxy-arp-answers-for-all.md), which no release had.
- **Symptom:** With `proxy_arp=1` and `rp_filter=1`, 0 of 50 packets arrived once the neighbour's entry had expired. The gateway was ready.
- **Cause:** The filter looked the marked request up without its mark, and with the target's link as the input link. That link's rule led into a device, so the filter dropped the request.
- **Fix:** Such a link gets `src_valid_mark`, and the rules of all listed links skip marked packets.
- **Still open:** That sysctl would change the reverse lookups of a host with `fwmark` rules, which could drop its traffic. The watcher therefore leaves it and the link's requests alone,
  and the kernel answers for every address, as in 0.3.0. The `arp` family of nftables cannot look up routes instead.
  The same holds for an [interior link](interior-link-source-mark.md).
- **Test:** `test_proxy_arp_answers_only_for_addresses_behind_another_link` in `tests/tun/test_host_conditions.py`. Its case with a `fwmark` rule is an expected failure.
