# A testbed that is deployed like a carrier's network

## Problem

The promises held in the lab, but a deployment from the manual could stop validating or lose traffic while
`/readyz` answered 200. The lab has no transit routers and no kernel in the path, its nodes have no member's
address, and it writes the registries without the enrolment commands. The older gateway tests took a lab
apart and had one shape.

## Decisions

**Each test builds its own testbed.** Most cases damage a host or need an unusual address plan. One shared
testbed would need a repair step for each, and a failed repair would fail the following tests. Two members in
one alliance take about 4 s to build, of which 3 s are a router's start.

**The tests know no datagram format and no kernel mechanism.** Both were being replaced. A capture finds a
flow by its random payload. "Delete the rules" deletes every rule that a new namespace does not have. So the
same tests run on `f7c78c7`, where each case failed.

**Links carry single packets.** A veth pair passes a segmented send as one large packet, which hides padding
and the true sizes. `gso_max_segs 1` makes the sender's kernel split it.

**The flows, recorder and report are the lab tests'.** Only the sockets differ. So every case also fails on a
duplicate or a changed byte.

## What the tests showed on `f7c78c7`

| Case | Result |
|---|---|
| Rules, routes or the nftables ruleset removed; a third link | Spoofed packets delivered |
| A device set down and up | 606 of 808 packets lost while ready |
| A bare packet in UDP; NAT64, 6to4 and Teredo sources | Delivered |
| A path of 1,400 or 1,492 bytes | TCP stalls; half of the 200-byte packets in bursts lost |
| A member behind a member | Nothing passes with non-members, or from the provider's hosts |
| One of two inside links down | 1,080 of 1,920 packets lost after the 2 s |
| Replicas in members' prefixes, 20 s transit outage | No router ready 40 s later |
| Bytes on the wire for 740-byte packets | 1.87 times |
| A forged datagram before each genuine one in an offloaded batch | 459 of 640 packets lost |

The BGP test fails there only because its setting is unknown.

## What the tests found afterwards

| Finding | Fix |
|---|---|
| Converting a forwarding host lost 150 ms of traffic, and undoing that 140 ms | The router can start before its devices exist |
| A provider's reduced inside MTU stopped the full-sized tagged datagrams of its customer | The inside device has the full MTU |
| Control connections stalled on a narrow path without ICMP, so a router got no lease | They use small segments |
| A host firewall dropped all transit traffic while the router was ready | That ends readiness |

## What the later tests show on release 0.2.0

Each fault that was fixed after 0.2.0 has a test that fails on that release's programs.

| Fault | Test | Result on 0.2.0 |
|---|---|---|
| A departed router's key rejoins | `DepartedRouterIsRefusedAfterAnyNumberOfRevocationsAndAfterARecovery`, without its version steps | Accepted after 4,096 revocations |
| Link-local and multicast destinations, segment routing | `test_exceptions.py` | Spoofed packets delivered |
| A local NAT64 source with a suffix | `test_source_that_embeds_a_member_address_is_dropped` | Delivered |
| The host's ESP policies | `test_host_ipsec.py` | Cleartext delivered |
| `member apply`, and `member add --trial` | Two tests of `test_exit_status.py` | Exit status 0 |
| A recreated AF_XDP interface | `test_recreated_interface.py` | Never ready again |
| The neighbours' protocols, ICMP and fragments | `test_neighbor_routers.py` | Dropped |
| A router that cannot forward | `test_routing.py` | Its sessions stay up |
| A trial without a router | `test_dead_routers.py` | No fallback within 30 s |
| A full disk, and a changed MTU | `test_full_disks.py`, `test_host_commands.py` | The replica exits; "cannot replace a qdisc" |

The tests of the physical drivers' requirements use a model of a card, whose interface 0.2.0 lacks. They were not run on it.

## Addresses that an inside host can use natively

Neither of these breaks P1, because the packet stays bare and the destination's router decides.

- A host could send with the address of any known replica or border, to any destination. That exception reached further than
  the nodes behind the router. With a lease, a router now excludes enforced addresses of other networks unless its
  configuration names them. Without a lease it does not, because its state may be too old and its next lease may depend on that node.
- A host can send with an address of a DPDK router's link. The router cannot tell that from the edge router's own packets.
  These addresses are configured like a customer's, and are treated like them. This remains.

## Wrong guesses

- A provider's host reached its customer on `f7c78c7`, once the provider's interior router sent that traffic
  through the gateway. That test proved nothing. The fault needs plain routing, which the test now has.
- TCP crossed a 1,492-byte path on `f7c78c7` with an outer IPv4 header, because the inner MTU allowed for IPv6.
- The congestion test blamed the product for losing an outer IPv6 mark. The kernel had ignored the one-byte
  write of `ip6 ecn set ce`. The test now writes two bytes, and checks the outer header too.
- The BGP test numbered a transit link from a member's prefix without telling that member, whose gateway then
  routed its datagrams inwards.

## Topology and coverage in 0.5.0

`tests/carrier/` deploys Zanmere in network namespaces as a carrier would. It uses the commands of the
[enrolment guide](../../docs/enrolment.md) and `zanmere-gateway`, and not the lab. Its hosts exchange real TCP, UDP
and DNS traffic. Each test builds its own testbed from as many of these parts as it needs:

           non-member -----+                         +-- registries and borders
                           |                         |
    alpha -- gateway -- transit west ==== transit east -- gateway -- provider -- gateway -- customer
      |                                              |
      +----- gateway --------------------------------+

| File | Checks |
|---|---|
| `test_federation.py` | Traffic crosses three levels under a spoofed flood. |
| `test_back_ends.py` | One packet suite passes on sockets, TUN devices and DPDK, and between each two of them. |
| `test_dpdk.py` | Tests of the other files pass with DPDK gateways and borders on AF_XDP. `tests/dpdk/` has those that are for DPDK only. |
| `test_host_tools.py` | A gateway stays closed and repairs itself when its programs, tables or devices are removed. |
| `test_links.py` | Every listed link is validated, an unlisted one passes nothing, and flows leave a failed inside link. |
| `test_spoofing.py` | A source that is wrapped in UDP, or embedded in an IPv6 address, does not pass. |
| `test_exceptions.py` | Link-local addresses, source routes and the host device carry no spoofed packet. |
| `test_neighbor_routers.py` | A DPDK router passes its neighbours' ICMP errors and link protocols, and works in an aggregated link. |
| `test_narrow_paths.py` | Traffic crosses a narrow path that drops fragments and ICMP. |
| `test_customers.py` | A member can be another member's customer. |
| `test_infrastructure.py` | Replicas, borders, BGP neighbours and transit routers can have members' addresses. |
| `test_multihoming.py` | Members with two gateways lose and duplicate nothing on faulty transit links. |
| `test_routing.py` | BIRD and FRR move traffic away from a failed, drained or stopping router. `make setup-test` unpacks both. |
| `test_withdrawal.py` | A withdrawal from routing blocks only routing sessions, and never a router's next lease. |
| `test_setup.py` | The set-up keeps the host's other configuration, and can be undone. |
| `test_tunnel.py` | The outer header carries DSCP and ECN, spreads over equal-cost paths, and adds few bytes. |
| `test_life_cycle.py` | A network with live traffic follows the [procedures](../../docs/life-cycle.md) to join, enforce, move and leave. |

A packet back end is a subclass of `Gateway`, which the fixture `gateway_class` selects. Each node's log is
in the test's temporary directory.
