# The kernel path dropped genuine packets in seven set-ups

- **Found by:** An independent tester (a model), on Linux 7.3 and 6.1.

| Lost packets | Cause | Fix |
|---|---|---|
| From the gateway's own address to a member behind an inside link | Only upstream links tagged the host's output. | Every listed link does. |
| From that member, with a strict `rp_filter` and one upstream link | Members' packets enter on the upstream link. | The filter is loose once the router has `customer_prefixes`. |
| A member's pings, for 3 s after one forged ICMP error on another link | The error's resume point matched them. | Tagged packets use no resume point. |
| To a management link in a VRF, and IPsec in transport mode | They pass the first chain twice, and the first pass clears the mark. | The chain accepts the second pass. |
| All of a container whose link had been created on the gateway | tcx programs move with their link to another namespace. | A program does nothing on a link that is not in its map. |
| All that an ifb device shapes at the egress | The program ran again, and took the ifb device for an unlisted link. | It passes what such a device returns. |
| A customer's IPv6 fragments, with connection tracking and a capture | New fragments have no input link, and counted as inside packets. | A customer link has a `tc_index` of its own. |

- **Limits:** A member's packet with IP options reaches a routed customer only with `customer_prefixes`, because the router judges it and knows no routes.
  A moved link is still judged if it gets the index of one of the gateway's links.
- **Tests:** `tests/tun/test_member_customer.py` and `tests/tun/test_inspected_packets.py` have the first three.
