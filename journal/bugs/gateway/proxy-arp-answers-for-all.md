# A gateway with proxy ARP answered for every address

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** After the conversion, the gateway answered for another station of the upstream link, of whose 200 packets 23 to 41 arrived.
- **Cause:** The kernel answers if the address's route leaves through another link. The gateway's rule for the input link routes every address into a device.
- **Fix:** On a link with `proxy_arp`, nftables marks ARP packets, and that rule skips marked ones. A developer (a model) then found that `proxy_arp_pvlan` answered for no address, for the same cause. It is now treated alike.
- **Cost and limits:** Such a host needs the `arp` family of nftables. The kernel does not announce this sysctl, so the watcher follows it within 0.25 s. While the table is absent, as for a moment in a conversion, the kernel answers for every address.
- **Test:** `test_proxy_arp_answers_only_for_addresses_behind_another_link` and `test_proxy_arp_for_a_private_vlan_answers_for_the_same_link` in `tests/tun/test_host_conditions.py`.
