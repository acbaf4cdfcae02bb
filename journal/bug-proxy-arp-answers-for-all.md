# A gateway with proxy ARP answered for every address

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** After the conversion, the gateway answered for another station of the upstream link, of whose 200 packets 23 to 41 arrived.
- **Cause:** The kernel answers if the address's route leaves through another link. The gateway's rule for the input link routes every address into a device.
- **Fix:** On a link with `proxy_arp`, nftables marks ARP packets, and that rule skips marked ones.
- **Cost and limits:** Such a host needs the `arp` family of nftables. The kernel does not announce this sysctl, so the watcher follows it within 0.25 s.
- **Test:** `test_proxy_arp_answers_only_for_addresses_behind_another_link` in `tests/tun/test_host_conditions.py`.
