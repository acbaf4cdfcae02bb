# Untagged traffic between members' addresses

## Problem

The first rules dropped every untagged packet between two members' addresses. Carriers have no other
addresses, so on the carrier testbed this broke five kinds of traffic that nobody can tag:

- Control connections to replicas behind a gateway. After a 20 s outage no lease ever returned.
- The tagged datagrams of a border or customer behind a gateway.
- BGP through a gateway.
- Packet Too Big from transit routers, without which TCP to non-members carried nothing.
- A provider's packets to a customer on its interior network, which pass no gateway of the provider.

Each exception is a risk to P1, so we looked for the narrowest ones.

## Nodes

| Option | Why not |
|---|---|
| Stop protecting every node's address automatically | Anyone could then spoof it towards every subscriber, and a border's key could unprotect any address by changing its endpoint. |
| Refuse such endpoints until the operator excludes them | The same exposure, and one more step for nearly every carrier. |
| Tag control traffic without a lease | A gateway without a state has no keys, so a new federation could not start. |
| Answer the way that the request came | It needs a connection table that all workers and all gateways of a member share. |
| Send everything natively that leaves a replica's endpoint | An administrator inside another member gets no reply, because that member's gateway drops it. |
| **Recognise registered endpoints, and let nodes connect from reserved ports** | Chosen. It has no state, and a gateway needs to know only the nodes behind it. |

What passes unvalidated reaches only a TLS listener, a port from which a node connects, or a router
that checks tags. A gateway knew only its own alliance's nodes at first. Carriers also host replicas and
borders of the alliances above, so a delegation now lists those endpoints that lie in its ranges.

The first version also exempted the `outside` of every member router. A member could then have exempted
another's subscriber by registering its address. Such an endpoint now counts only if the gateway's own
operator lists the address as a customer's.

We had forgotten administrators: with the replicas behind gateways that had no state yet, the first
`member add` timed out. Any client now reaches a replica if its packets would be untagged anyway.

## ICMP errors

Delivering them as they are breaks P1. Dropping them breaks path MTU discovery, and clamping the MSS
helps TCP only. With its source replaced by the dummy address, an error has no member's address, and an
attacker gains nothing over sending it from a non-member's. The cost is the hop's address in traceroute.

At first this applied only to errors about native packets. But the edge router behind a DPDK router reports a
narrow LAN from its link address, about a tagged packet. If that address is another member's, the error cannot
have a tag, and TCP between two members stalled. The condition protected nothing, since a non-member's error may
quote any packet, so it is gone.

## A provider's interior link

We first required the provider to route its own packets to the customer through its gateway. That
already worked in 0.1.0, and needs source routing on every interior router, so it fixed nothing.

Accepting the provider's sources from the outside would let anyone spoof them over the customer's other
upstream links. Returning such packets to the provider for a tag would prove nothing more than their link
does. So the link itself moves inside the perimeter, for the provider's sources only. If the kernel's
steering is lost, the packets arrive outside and are dropped.

The provider lets packets through to a member customer if they look like node traffic. Together with the
interior link, that would have admitted the provider's sources from the Internet on any high TCP port.
The exception therefore excludes sources that are behind the provider's gateway.

## Embedded IPv4 addresses

Protecting the NAT64, 6to4 and Teredo prefixes outright would drop non-members' traffic. Copying every
IPv4 range into them would multiply the table, and cannot express Teredo, whose address comes last. These
prefixes therefore have a flag, and only their packets take a second lookup.

The local NAT64 prefix has four layouts. We first chose one by its trailing zeros. Translators ignore those bits,
so `64:ff9b:1:a00:0:900:0:1` passed as 0.0.0.1 and was translated to 10.0.0.9. Now every layout counts. Taking the
first enforced one is not enough: a member could put its own address in one layout and a victim's in another.
Dropping the whole prefix would have been simpler, but breaks a member's own translator. The price of the chosen
rule is that a translator with a /48, /56 or /64 can hit a member's address by accident.

## What each exception can carry

We had judged each exception by its destination address. A segment routing header then took a spoofed packet from
an edge router's `fe80::` address to an inside host. So we asked of every exception where its packet can go next.

| Exception | Finding | Change |
|---|---|---|
| Link-local and link multicast on DPDK | Any source passed. Reproduced. | The source must be on the link, and there must be no source route. |
| An enforced source to a destination that is not enforced | A routing header led from a customer's address to an enforced one, on TUN too. Reproduced. | Such a packet is dropped. |
| Nodes, routing sessions and member customers | IPv6 extension headers never matched, but IPv4 source routes did. | They no longer match. |
| The host device | Any packet for its MAC address reached the kernel, which forwarded it over the management link. Reproduced. | Only `outside` and the link's addresses reach it. |
| ICMP errors | The source is replaced, so no member's address travels on. | None |
| Frames other than IP | None of the listed protocols can hold a packet. SNAP can, so Cisco's protocols are listed one by one. | None |

Looking up the addresses in a source route would drop less, but compressed segment lists cannot be read without
the network's configuration. Networks filter source routes at their boundary anyway.

Two weaknesses remain. An inside host can send natively with the address of any known node, to non-members and to
other nodes. Requiring the gateway's member to own that address would deadlock a new prefix that holds a replica,
because the prefix is enforced before its delegation arrives. And a provider trusts that a customer with another
member's address has a router of its own.

## Tests

We removed or inverted nine conditions of the rules, one at a time, and `forward_test` failed for each.
