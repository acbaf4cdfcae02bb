# Independent test of the gateway and of the fixes of P1

An independent tester (a model) that had written none of these parts listed the manual's promises, read the code for missed cases, and tried both on
real processes. Most probes sent 5 datagrams of each form and IP version, with genuine and with spoofed sources. "Linux 6.1" marks runs on Debian's kernel under QEMU,
because the development kernel has no VLAN, bond, VRF, GRE, ESP, MPLS, SRv6, multicast routing or flowtable. The machine was busy throughout, so no rate was measured.

## The gateway

### Spoofed packets that arrived

No spoofed packet reached an enforced host of a gateway that only routes unicast IP. Most findings need NAT, because the second check depends on
metadata that travels with the packet, and each path that loses or replaces that metadata was a bug.

| Trigger | Outcome | Test in `tests/tun` |
|---|---|---|
| NAT to an enforced address from one on trial, or from a customer's with IP options. The router's inspection skipped the second check. | Fixed | `test_inspected_packets.py` |
| The same, after the router had paused for 4 s | Fixed | `test_nat_corner_cases.py` |
| The same, after a flood had evicted the packet's resume point | Fixed | `test_nat_corner_cases.py` |
| NAT and a capture, with IPv6 fragments behind another extension header. An inside host could also send from an unrouted source in that way. | Fixed | `test_nat_corner_cases.py` |
| NAT on an upstream bridge with `br_netfilter`, and a frame for an unknown MAC address | Fixed | `test_nat_corner_cases.py` |
| NAT from an unprotected address, while only the outgoing link lacks its program | Limit | None |
| NAT from an unprotected, multicast or link-local address to the gateway's own enforced one | Limit | None |
| An inside host and the gateway's own address, before any router has run | Limit | None |
| Multicast routing, an MPLS swap or a pop to `lo`, SRv6 `End.DX4` (Linux 6.1) | Limit | None |

The second and third rows had [one cause](../bugs/gateway/nat-after-inspection-admits-spoofing.md): a packet from the router counted as tagged unless a map had its flow.
The test stops the router to fill the map. Whether a flood alone can do so was not tried.

### Genuine packets that were lost

| Trigger | Outcome | Test in `tests` |
|---|---|---|
| The gateway's own address sends to a member behind a customer link | Fixed | `tun/test_member_customer.py` |
| Such a member sends to its provider, which has `rp_filter=1` and one upstream link | Fixed | The same |
| One spoofed ICMP error diverted a member's pings to its link for 3 s | Fixed | `tun/test_inspected_packets.py` |
| A link takes its programs into a container | Fixed | `tun/test_other_programs.py` |
| Output is shaped on an ifb device | Fixed | The same |
| A customer's IPv6 fragments, with connection tracking and a capture | Fixed | The same |
| A management link in a VRF, and IPsec in transport mode (Linux 6.1) | Fixed | `installation/ipsec.py` |
| A sibling link, while any router of the member is down, and for about 50 ms after a start | **Open** | `tun/test_known_issues.py` |
| A member's packets with IP options or extension headers, for a customer without `customer_prefixes` | Limit | None |
| A customer link in a flowtable (Linux 6.1) | Limit | None |
| A member's packets for an unprotected address that NAT forwards to an enforced one | Limit | None |

The fragment bugs show only while the capture's socket has room, because only then the kernel clones the packets. A first test with a long flow therefore passed without the fix.

### What held

- Bridges, macvlan and VXLAN as upstream and as inside links. On Linux 6.1: VLANs on both sides, and a bond and GRE upstream.
  On a starved guest, 2 of 136 VLAN probes missed packets from a non-member to a customer. The cause is unknown, and the run was not repeated.
- IP options, extension headers and fragments between members and from non-members, with and without connection tracking. Frames whose headers are not in the linear part.
- BIG TCP, UDP segmentation offload, and VXLAN between two members' hosts. An IPsec tunnel on a plain and on a bridged link, and a flowtable without customers (Linux 6.1).
- 17 single commands under spoofed traffic opened nothing, among them `nft flush ruleset`, a dormant table, deleted devices, a rename, a new MAC address and a bridge.
  Traffic returned after all but one: the watcher does not remove a qdisc with the limit 0 from `zm-inside`.
- A killed router and an abandoned table. A rejoin after a leave, and an enforcement while the router is dead.
- A customer cannot use its provider's, another member's or an unrouted source. A sibling link admits no spoofed packet from either side, also with NAT.
- The existing tests of the conversion from 0.4.0 and back, before and after the first fixes.

Not tried: QinQ, ipvlan, PPPoE, WireGuard, tables beyond the kernel's capacity, and `--undo` beyond what each test's end does.

## The fixes of P1

| Fix | Tried | Result |
|---|---|---|
| The receiver's nonce | All captured datagrams were replayed every 50 ms while their time repeated. Five sequences of pauses, steps, 60 small steps, restarts and lost disks, each at a member, a border and a direct peer, with two workers. | No replay was delivered in 15 runs, and new packets passed. |
| The same, across the activation | A datagram of version 4, in a lab with the data of 0.4.0, and four orders of activation, restart, lost disk and step | None was delivered. The existing tests with routers of 0.4.0 pass too. |
| `pass_until_enrolled` | 6,000 random sequences of 60 steps in three ledgers, with a router that never acknowledges | No address of it was enforced. Without the setting, 70 of 100 sequences enforce one. 40 sequences are now a unit test. |
| The follower's rule | Only read | No objection |
| `prefix add` | A continuous flood at the router's own host, while its address or the source is added. DPDK and TUN, and DPDK in three levels. | Nothing arrived at a running router after the command's exit. |
| `host_device` | The same flood across a restart | [The kernel delivered it](../bugs/dpdk/kernel-interface-opens-host.md) while the router was down. Fixed. |
| Port exemptions | Announcements of `nobody`, also as root of a user namespace, with three socket types | They opened nothing. One of root did. |

The 56 scripts that reproduce earlier bugs of addresses and validation all pass on commit 35db053c4.

Outside the gateway, no known issue admits a spoofed packet or loses a change. The limits that do so have their reasons in the manual. The open bugs without a test
all concern overload and scale, and none belongs to these areas.
