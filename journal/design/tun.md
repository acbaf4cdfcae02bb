# Real packets through TUN devices

## Problem

A member's traffic has to pass the router's rules, fail closed when the router is dead, and fit
1,500-byte links after a tag is added. One system call per packet would also waste the batching of
the UDP side.

## The kernel does the routing

We chose two persistent devices and policy routing by incoming link. The kernel then provides routing,
neighbour discovery and Time Exceeded, and the router needs no privilege. [gateway.md](gateway.md) says
what keeps the host closed.
These options were rejected on paper:

- *The router creates its devices.* They would vanish with the process, their routes with them, and
  the main routing table would forward unvalidated traffic.
- *One device for both sides.* The rules depend on the side from which a packet arrives.
- *ICMP generated by the router.* It would repeat the kernel's rate limits and address selection. Packet Too
  Big later moved into the router after all, since only it knows the MTU of a tagged path.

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

## Small packets

The target was 0.35 Mpps for one worker at 64 bytes, to members and to non-members. It is missed. These are
saturation rates in Mpps, as the median and range of three alternating runs on a quiet machine:

| Path | f7c78c7 | Now, with recovery and two filters | Now, 4 workers |
|---|---|---|---|
| Member to member | 0.266 (0.222 to 0.274) | 0.285 (0.265 to 0.294) | 0.91 |
| Member to non-member | 0.178 (0.167 to 0.187) | 0.189 (0.157 to 0.206) | 0.59 |
| Non-member to member | 0.159 (0.157 to 0.176) | 0.184 (0.160 to 0.194) | 0.63 |

The ranges overlap, so no gain is proven. The profile of a worker with non-member traffic is flat:

| Work | Share |
|---|---|
| Reading from the device; half of it touches memory that another CPU has written | 26% |
| Writing to the device, up to the IP layer | 19% |
| The kernel's second forwarding pass | 37% |
| The next hop's receive path, which veth runs on the same CPU | 15% |
| The router's own code | 3% |

Each variant ran on its own gateway, in nine shuffled rounds on a busy machine. The table has the median
and range of the worker's CPU time for one packet. All rows after the second include its change.

| Variant | Time, µs | Kept |
|---|---|---|
| `readv` and `writev` | 5.8 (5.1 to 6.9) | |
| `read` and `write` on one buffer | 5.5 (4.9 to 6.3) | Yes |
| No qdisc on the devices | 5.3 (4.9 to 6.1) | Yes. The sending CPU went from 4.7 to 4.3 µs. |
| Writes batched with io_uring | 5.2 (4.7 to 5.8) | No. Entering the kernel was only 5% of the time, and containers often forbid io_uring. |
| Reads batched as well | 5.5 (4.8 to 6.1) | No |
| No nftables tables | 5.0 (4.5 to 5.9) | No, they are the second filter. Their rules now accept transit packets first. |
| Receive packet steering on the devices | 4.4 (3.2 to 5.9) | No. It moves the work to other CPUs, which further workers use better. |

Our first benchmark received in NAPI threads, to keep the next hop off the worker's CPU. Waking those
threads then took 42% of the worker, so the sink now drops in an ingress hook.

### The limit

0.35 Mpps leave 2.9 µs per packet. Between members, the receiving worker takes 3.5 µs, and 92% of that is its one
`write` call. Only 9% lies between that call and the driver's `tun_get_user`, so no batching of system calls can reach
the target. The sending worker spends 52% in `read` and 34% in `sendmmsg`. A non-member's packet needs both the `read`
and the `write` on one worker.

Device queues of 16,384 packets instead of 4,096 did not raise the rate without loss. The three paths held 0.22, 0.16
and 0.16 Mpps with them, and 0.25, 0.16 and 0.14 without. Those differences are one step of the search.

### Keeping non-member traffic in the kernel

Only that would spare it the second pass. A prototype forwarded a packet if its source was in an nftables set with a
timeout, as the lease, and its destination was not in an interval set of 200,000 real IPv4 prefixes. These are medians of
5 runs on a busy machine, and they include the generator:

| Path | Sending CPU, µs per packet | Worker |
|---|---|---|
| Through the router | 4.2 | About 5.5 more |
| In the kernel, unfiltered | 3.1 | None |
| In the kernel, with both sets | 4.5 | None |

That halves the cost, but we did not build it. `nft` took 7.6 s to load the set, and 5.5 to 7.8 s to add one prefix;
direct netlink messages were not tried. A router could acknowledge no revision before the privileged watcher had done
so, since the kernel would pass spoofed packets from a new prefix meanwhile. It would also be a second implementation
of the rules, and one more exception in the filters. The DPDK back end needs none of this.

## Failures

- Traceroute from a non-member had a gap in IPv4. The gateway's Time Exceeded returned from the
  router with a local source address, which the kernel drops without `accept_local`.
- One ping right after `lab up --tun` got no reply within 2 s, at a load average of 150 on 32 cores.
  The drop counters were not read, and 12 repetitions on less loaded cores lost none of 180 pings
  between members. The cause is unknown.

## Tests

| Removed | Test that failed |
|---|---|
| The input filter | `test_inside_address_of_gateway_receives_no_spoofed_packet` |
| MSS clamping | `test_tcp_fits_the_path_by_mss_clamping` |
| The routing of the kernel's answers | `test_traceroute_shows_both_gateways` |
| The check of the first coalesced segment | `NeverCoalescesCorruptedSegment` |

The DNS reflection test contains its own control: without the routers, the victim gets the answer.
