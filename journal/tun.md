# Real packets through TUN devices

## Problem

A member's traffic has to pass the router's rules, fail closed when the router is dead, and fit
1,500-byte links after a tag is added. One system call per packet would also waste the batching of
the UDP side.

## The kernel does the routing

We chose two persistent devices and policy routing by incoming link. The kernel then provides
Packet Too Big, fragmentation, Time Exceeded and MSS clamping, and the router needs no privilege.
These options were rejected on paper:

- *The router creates its devices.* They would vanish with the process, their routes with them, and
  the main routing table would forward unvalidated traffic.
- *One device for both sides.* The rules depend on the side from which a packet arrives.
- *ICMP generated by the router.* It would repeat the kernel's rate limits and address selection.

The price is that non-member traffic passes the kernel's forwarding path twice.

## Offload

One TCP stream through a single thread that only relays between two `TunQueue`s, in three alternating
runs of 2 s:

| Variant | Median, Gbit/s | Worst |
|---|---|---|
| The kernel segments; we only coalesce | 2.43 | 2.23 |
| We segment too, copying with `std::ranges::copy` | 4.37 | 3.87 |
| The same with `std::copy` | 6.24 | 5.87 |

We expected the checksums to dominate. They took 10% of the second variant, whereas 32% went to a
copy: GCC 12 compiles `std::ranges::copy` from a span into a loop over single bytes.

Coalescing has no list of header fields to compare. It computes the header that segmentation would
give the next packet, and joins the packet only if the two are equal. That also verifies the
checksums, which the kernel no longer can once segments are joined. Only adjacent packets are joined,
so finely interleaved flows gain nothing. UDP segmentation offload was not built.

Through two routers a stream reaches 5.53 Gbit/s, 7.8 times Debian's wireguard-go in the same run.

## Failures

- Traceroute from a non-member had a gap in IPv4. The gateway's Time Exceeded returned from the
  router with a local source address, which the kernel drops without `accept_local`.
- One ping right after `lab up --tun` got no reply within 2 s, at a load average of 150 on 32 cores.
  The drop counters were not read, and 12 repetitions on less loaded cores lost none of 180 pings
  between members. The cause is unknown.

## Tests

| Removed | Test that failed |
|---|---|
| The blackhole routes | `test_dead_router_fails_closed`, with deleted devices |
| The input filter | `test_inside_address_of_gateway_receives_no_spoofed_packet` |
| MSS clamping | `test_tcp_fits_the_path_by_mss_clamping` |
| The routing of the kernel's answers | `test_traceroute_shows_both_gateways` |
| The check of the first coalesced segment | `NeverCoalescesCorruptedSegment` |

The DNS reflection test contains its own control: without the routers, the victim gets the answer.
