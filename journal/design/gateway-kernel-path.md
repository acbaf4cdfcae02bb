# The gateway's kernel path

## Problem

Over 90% of a member's traffic is with non-members. The gateway of 0.4.0 ([its design](gateway.md)) led every packet through the
router with policy routing, so each crossed the kernel twice and user space once.

- Non-members' traffic ran at 0.12 to 0.15 of the plain kernel's rate, and a flood was dropped at 0.27.
- A restart of the router interrupted the Internet.
- The host's NAT, routing rules and firewall saw the devices instead of the links. 1,200 lines analysed NAT rules, and 52 nftables chains
  undid translations and kept fragments apart. Nine known issues came from that, five of which admitted spoofed packets.
- A flood reached reassembly, connection tracking and two nftables sets before its validation.

## Decision

tc programs on the links decide from a table that the router publishes. The old path is gone.

| Hook | Decision |
|---|---|
| Ingress of an upstream link, before reassembly and NAT | Pass, drop, or give to the router |
| Ingress of an inside link | Drop a foreign protected source |
| Egress of any link, after NAT and the firewall | From the inside or the host: pass, drop, or give to the router for a tag. From upstream: check again if NAT or the route matters. |
| Ingress of a TUN device | Return the packet to the hook that gave it away, or let it enter on an upstream link |

**One copy of the rules.** `DecisionMatrix` merges labels by the value of their `AddressClass`, and runs `Rules` on five sample packets
for each pair of classes and each lease state. A feature whose sample has another verdict than the plain one sends the packet to the router. A new
field of `AddressClass` or a new rule about addresses thus needs no change here. A rule that reads other *content* needs a sample and a `Feature`.
The host's sessions use `is_exempt` of `rules/exemptions.h` directly. "What if this were a customer's address" is asked with copies of the classes
that are appended to the address table.

**The table has the router's pages.** A prototype rewrote a table with 2 bits per /24 at each change, which took 19 to 27 ms with 420,000
prefixes. The router's `IntervalMap` already replaces only the pages that a change touches, so the kernel keeps a pool of the same
pages, and two directories. A page that does not fit gets index 0, whose addresses go to the router. The prototype's lookup took 40 ns for IPv4
against 80 to 130 for intervals, which is under 5% of a forwarded packet.

**Three lease states.** With only "leased" and "unleased", the table of a killed router with `pass_until_enrolled` would have passed everything for ever.
The router therefore renews a second deadline, after which the table is *abandoned*.

**A new process** keeps its predecessor's lease. It publishes a newer state before it acknowledges it, and keeps the old table while its own state is older.
Without a watcher it cannot map the table. It then writes a malformed packet to a device, which empties the table.

**Resume points.** A TUN device carries no metadata. The prototype sent the router's output to the only upstream link. `bpf_fib_lookup` needs a
GPL-compatible licence, and would ignore policy routing. A second pass through the stack would bring back the double firewall. The program that gives a packet
away therefore stores the hook, link and MAC addresses under the flow, in an LRU map. Only inspected packets do that, and not those that get a tag. The router returns them through
`zm-upstream`, so that `zm-inside` takes only packets that had a tag. Inferring that from a missing entry [admitted spoofed packets](../bugs/gateway/nat-after-inspection-admits-spoofing.md).

**Drop samples are redirected packets.** The first 1,000 drops per second and CPU go to the router, which drops and records them itself. No ring and no second recorder
is needed. The kernel counts the rest.

**Control connections** pass if `bpf_sk_lookup_tcp` finds their socket. The nftables set that a SYN flood could fill is gone.

**Reverse paths** (`--customer`, and routed addresses as customers) are looked up by nftables, and only for packets that a program has marked for that. In the first version a
remaining mark meant "not routed". A host's `meta mark set` would then have admitted every unprotected source, so now the mark is the confirmation.

**Persistence.** No BPF file system is used, because `ip netns exec` hides it. The links keep the programs alive, and `settings.json` has their identifiers. Opening them by
identifier costs the watcher CAP_SYS_ADMIN.

## What failed

- Replacing the nftables table lost about one packet in 1,000 during 20 replacements. For a moment a packet passes both the old and the new chain, and the first has cleared the mark.
  A chain policy of `drop` was my first guess, and was not the cause. The watcher now flushes and refills the chains.
- Linux 6.1 refuses a map key that is not on the stack. Linux 7.3 accepted it, so only a run on the old kernel showed that.
- Clang 14 describes a member function as a field, and the kernel then rejects the BTF. Without BTF, the verifier needed 31,188 instructions instead of 3,340.
- At first the inside ingress checked only own destinations. Removing the upstream link's egress program then let other members' sources out until the repair.

## Measurements

One CPU runs the gateway's reception, forwarding and router, on veth links with 420,000 real prefixes and 65,536 flows of 64-byte packets. Each value is the median
of 7 interleaved ratios to plain forwarding, on a busy virtual machine.

| Traffic | 0.4.0 | Now |
|---|---|---|
| From non-members | 0.15 | 0.60 |
| To non-members | 0.12 | 0.61 |
| Flood | 0.27 | 1.33 |

The column for 0.4.0 is from an earlier run with the same method. A second run, with 5 rounds and one generator, gave 0.54 in both directions and 1.27 for the flood.
It also had members' traffic, per busy CPU of the sender and the receiver: 0.36 and 0.34 with 64 bytes, 0.30 and 0.32 with IMIX, and 0.40 and 0.32 for one TCP stream.

### Where the time goes

Shares of the CPU's samples in `perf`, after the changes below, on a busy machine:

| Part | From non-members | Flood | Members: sender | Members: receiver |
|---|---|---|---|---|
| Address lookups | 14% | 26% | 11% | under 1% |
| Other parts of the programs | 5% | 11% | 4% | 5% |
| The two nftables hooks | 7% | 1% | 4% | 5% |
| TUN reads; the second pass through the backlog | | | about 18% | about 10% |

Before the changes, about 60% of the lookup's samples were at three dependent cache misses: two lines of a page's keys, and the leaf. I had expected the double parsing to matter most, and it was about 5%.

The keys now lie apart from the leaves, and their lines load together. The programs read Ethernet frames directly, address the host's state without a lookup, skip the egress's parse of inbound
packets, and look up no host address for a plain flood. These changes were measured only together, in 5 interleaved rounds on a busy machine. The last column is from 9 rounds on another machine, with Linux 6.18.

| Ratio to plain forwarding | Before | After | After, other machine (range) |
|---|---|---|---|
| From non-members | 0.64 | 0.65 | 0.61 (0.42 to 0.63) |
| To non-members | 0.54 | 0.59 | 0.58 (0.35 to 0.80) |
| Flood | 1.18 | 1.46 | 1.27 (0.86 to 1.43) |
| Members, IMIX: sender; receiver | 0.40; 0.40 | 0.37; 0.36 | 0.27; 0.25 (0.19 to 0.43) |
| Members, 64 bytes | | | 0.32; 0.31 (0.26 to 0.41) |

Only the flood's gain exceeds the noise. The goals of 0.8, 2 and 0.5 are not reached, and IMIX between members missed 0.3 on the second machine.

- A table of 2 bits per /24 would leave one miss for IPv4. I estimate 0.7 for non-members. The second filter and the remaining miss then stand in the way of 0.8.
- Receiving and freeing a frame is over half of the flood's time, so only XDP can reach 2.
- A BPF ring buffer was not built. It could save at most the sender's 18%, and nothing at the receiver, which is as slow. There each packet costs a `write` and a whole pass through the stack.

### Members' traffic against 0.4.0

`python3 -m bench.gateway_ratios` measures all ratios. The two releases alternated three times on an idle virtual AMD EPYC with Linux 6.18. Each value is the median of 4 interleaved
ratios to plain forwarding, and no packet was lost. In two of the new release's runs and one of the old one's, another lab ran on other CPUs.

| Traffic | 0.4.0 | Now |
|---|---|---|
| IMIX, sender | 0.24, 0.20, 0.22 | 0.29, 0.30, 0.32 |
| IMIX, receiver | 0.20, 0.20, 0.20 | 0.27, 0.26, 0.29 |
| 64 bytes, sender; receiver (one run) | 0.24; 0.21 | 0.32; 0.29 |

The kernel path is thus 1.35 times as fast, and no regression. **The receiver misses the required 0.3.** Tagged packets now skip the lookup of a resume point, which had 4% of
the receiver's samples; that change was not measured alone. No other speed-up was built. A profile from before it, on a busy machine, shows what remains:

| Receiver | Share | Sender | Share |
|---|---|---|---|
| Forwarding from the backlog, one packet at a time, with the sink | 45% | Reception and forwarding up to the device, with three lookups (8%) | 54% |
| The rest of `write`: the call, a buffer, the device's program (8%), the backlog | 34% | `read` | 19% |
| Reception of the datagrams | 10% | `sendmmsg`, with the transit router | 11% |
| Tags, rules and scheduling | 11% | Tags, rules and scheduling | 16% |

The calls' entry and exit are only 6% of the receiver, so io_uring alone would hardly reach 0.3. Plain forwarding passes lists of packets through the stack, whereas each `write`
runs a whole software interrupt for one. A gain that matters needs batched injection, such as a TUN device with threaded NAPI, which has no back pressure, or AF_XDP into a veth link.

### Debian's kernel

Linux 6.1 refused the first version of these changes twice: it lost the bounds of an unmasked search index, and needs a subtraction to see that a size is positive.
`make test` cannot show that. Run `tests/installation/run-programs.sh` after each change of the programs.

## Review

A model that had not written the code reviewed it, and compared the tests with those of 0.4.0.

| Finding | Outcome |
|---|---|
| A new address lost the packets of an unlisted link | [Fixed](../bugs/gateway/new-address-unreachable.md) |
| Without a lease, the programs dropped a unicast DHCP offer before the client's packet socket. A gateway whose uplink had lost its address could never get a lease again. | An offer with the link's MAC address passes as `PACKET_OTHERHOST`, which only packet sockets take. |
| Routes through a sibling link made their addresses customers on every inside link. With a default route or a full table, that was the whole Internet. | They now count only for packets from that link. Asking the watcher whether the link has the default route would have missed the full table. |
| A flood with an embedded IPv4 source, or at a node's address, reaches the router without a rate limit, and could take half of a worker's batches. | The worker reads `zm-upstream` in one of 8 passes beside a backlog, like the bare socket. A budget per CPU was rejected: it would also limit genuine NAT64 and trial traffic on an idle router, and its sum grows with the CPUs. |
| The conversion did not read iptables-legacy | It reads the output of `iptables-legacy-save`. |
| The differential test lacked the host's input | Added, for upstream, interior and unlisted links. It found no difference. |
| An upstream's address stays open without a lease | It remains a limit. A spoofed packet needs both the address and its source to be enforced meanwhile, and is a login's SYN in every other respect. |
| The host's own IPsec policy with priority 7301 had lost its test, and fragments from an inside link to the host had never had one | Both are tested now. |
| Three installation tests failed, or would have | Their gateway had no route to other members, and one read a counter of the deleted chains. |

## Limits

- A sibling link trusts enforced sources only while *all* other routers of the member are ready, because nothing says which of them is behind the link.
- A packet for a member needs a route, because the tag decision is at the egress. 0.4.0 tagged IPv6 packets on a host without an IPv6 route.
- A source that embeds an IPv4 address goes to the router, which does not know the routed customers.
- Without a lease, an address that the upstream has assigned accepts the sources that the last table does not enforce. Closing it would lock the operator out.
- The conversion from 0.4.0 is closed throughout, and loses packets for some tens of milliseconds.
- A sibling link carries other networks' packets only to the member's own addresses, and not to the other site's customers.
- A customer that is a member still needs `customer_prefixes`. `zanmere explain` does not know routed customers.
- An nftables flowtable skips the chain that looks up reverse paths, so it drops the flows of routed customers. arm64 is untested.
- While the link of the default route is set down, members' packets are lost until the watcher has chosen another delivery link. This follows from the code, and has no test.
- Packets that enter a policy-based tunnel or an MPLS encapsulation are not judged.
- Drops of the nftables chain (a link without its program, or a customer's foreign source) are counted, but not sampled.

## Tests of the deleted mechanisms

For a reviewer: each trigger and promise should have its successor.

| Deleted or changed | Successor |
|---|---|
| `test_nat_conflicts.py`: rules that name only links are refused or reported (9 tests, 2 expected failures) | `test_nat_links.py`: they work, in five forms and with iptables-legacy. The idle watcher with 16,000 rules stays. The tests of the analysis's pacing have none. |
| `test_downgrade.py` (to 0.3.0); two tests of 0.2.0's addresses on the inside device | `test_conversion.py` (0.4.0, both ways). The clean-up for 0.2.0 is gone. |
| An `iif` rule needs a counterpart; a `fwmark` rule without a copy is refused; a rule of priority 0 ends readiness | The same rules work: `test_host_conditions.py`, `test_host_repair.py` |
| Damage to the routing tables 7301 and 7302, `ip rule flush`, the XFRM filter | The programs are detached instead: `test_host_repair.py`, `test_host_tools.py`, `test_nat_single_filter.py`, the bridge test. The watcher no longer restores the kernel's default rules. |
| An IPsec policy of priority 0, or with an optional template, ends readiness | It admits nothing: `test_host_conditions.py`, `test_host_ipsec.py` |
| A blocking `dir fwd` policy is named without traffic | It is named after dropped traffic |
| The set `control_connections` takes no inbound connection | `test_inbound_connection_to_a_node_port_is_validated`, `test_lookalikes_of_the_routers_traffic_reach_no_other_socket` |
| Connections are tracked only with NAT rules | `test_gateway_tracks_no_connections_by_itself` |
| A dead router forwards nothing | The same after its lease |
| A device's queue overflows with non-members' packets; the firewall drops only the router's output | With members' packets; it drops all but the devices' |
| Waits for the watcher's XFRM policies and nftables rules in 8 tests | Removed: the table is in force at once |
| `increment_hop_limit` | Deleted with the function. The traceroute tests are unchanged. |
