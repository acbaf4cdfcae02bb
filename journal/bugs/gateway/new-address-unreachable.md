# A new address lost the packets of an unlisted link

- **Found by:** `test_decapsulated_packet_is_not_forwarded_without_nftables`, whose one echo request got no answer on a busy machine.
- **Symptom:** With eight busy loops on four CPUs, 11 of 60 echo requests to the address of a new VXLAN link were lost. Each was counted as `no_route`.
- **Cause:** The program of an unlisted link dropped every destination that was not in `host_addresses`. The watcher attaches the program when the link
  appears, and enters the address in a later pass, at least 20 ms afterwards.
- **Fix:** If `Rules` would deliver the packet to the host, the program leaves it to the nftables chain, which asks the kernel's routing table. Without that chain,
  the egress program still drops a packet in transit.
- **Cost and limits:** Without a lease, and between two enforced addresses, the program still waits for the watcher. It cannot tell a new address of the link from
  one of a `local` route, which `nft flush ruleset` would otherwise open.
- **Test:** `test_new_address_is_reachable_before_the_watcher_has_seen_it` in `tests/tun/test_host_addresses.py`.
