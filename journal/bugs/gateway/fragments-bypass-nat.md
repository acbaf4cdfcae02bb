# NAT rules for an input link missed fragments

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** With `iifname uplink ... dnat`, 0 of 50 fragmented datagrams arrived. Release 0.3.0 passes them.
- **Cause:** Fragments were [untracked](conntrack-joins-spoofed-fragment.md) on their way into the router, where
  such a rule applies.
- **Fix:** They are tracked again, in reassembly queues of their own. The source address is part of a queue's key, so
  nftables replaces its leading bits just before reassembly, and restores them just after it. The alias is a multicast
  address, which no validated packet has, and differs between inside and other links. A set of the protected ranges was
  rejected: it can have a million elements, and a stale one would admit spoofed data.
- **Cost and limits:** One more hook for each packet, not measured. A fragment loses its `meta priority`. A reassembly
  timeout sends no ICMP error. By reading, a card that reports whole-packet checksums can make the kernel verify a
  reassembled IPv6 datagram in software, and log one checksum warning.
- **Test:** `test_destination_nat_translates_fragmented_requests` in `tests/tun/test_translated_fragments.py`, and
  `tests/tun/test_fragments.py` for spoofing.
