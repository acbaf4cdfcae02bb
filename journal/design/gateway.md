# A gateway that fails closed

## Problem

The first set-up was a shell script. Policy rules led packets into the router, a blackhole route stood
behind each device, and one nftables rule protected the host's inside addresses. So protection was
something that had been added, and removing it opened the host. systemd-networkd deletes foreign rules
and routes when it starts, after which 100 of 100 spoofed packets reached subscribers. Debian's
`nftables.conf` begins with `flush ruleset`. A third link was never protected. `/readyz` noticed none of it.

A process that repairs the damage leaves a window, and can be dead. We needed a mechanism that these
tools do not touch, that covers links that do not exist yet, and that works on Linux 6.1.

## Options

Only the last was built. The others were rejected from the kernel's documented behaviour.

| Mechanism | Weakness |
|---|---|
| Forwarding off on the links, and a tc or netdev redirect into the devices | `sysctl --system` turns forwarding on again, and 6.1 has no forwarding switch for one IPv6 link. |
| An nftables table with the `owner` flag, which `flush ruleset` skips | It vanishes with its process. |
| A tc or XDP program on each link | It does not cover a new link, and the tc one goes with its qdisc. |
| Moving the links into another namespace or a VRF | The host's routing daemon and configuration would have to follow. |
| The default XFRM policy `fwd block` (chosen) | It is one value for the namespace. Not even `ip xfrm policy flush` resets it. |

Packets from the devices are exempt by `disable_policy`, which costs no lookup. Packets into them match
an allowing policy. The host's protected addresses have a blocking input policy that a mark from nftables
lifts, so a flush closes them. A default input policy would survive a flush of the policies too, but
would then lock the operator out. nftables repeats the whole filter, so no single command opens the host.
The rules and routes have the protocol `kernel`, which systemd-networkd keeps.

## The watcher

Giving the router `CAP_NET_ADMIN` would let a compromised router open its host, so a separate process
repairs. It compares the whole configuration with the settings after any netlink notification, and
every 250 ms. It never interprets a notification, so a lost one costs nothing. Dumps are filtered by the
kernel. These are medians of five repairs on a busy machine, and include starting the command that
looked for the result:

| Host | Idle CPU | Rules flushed | Ruleset flushed | Device deleted |
|---|---|---|---|---|
| Two links | 0.45% | 7 ms | 32 ms | 7 ms |
| With 1,000,000 routes | 0.48% | 6 ms | 33 ms | 9 ms |
| With 1,000 more links | 18% | 49 ms | 99 ms | 47 ms |

## Failures and wrong guesses

- We expected `disable_policy` on the devices to suffice. Nothing passed: the way into a device is
  forwarding too.
- A preferred source on the route did not give ICMPv6 errors a member's address. The kernel takes it from
  the device on which the packet arrived, so the inside device first had a copy of one address.
- That copy opened a hole. IPv6 applies `disable_policy` by the local route, not by the arriving link. Once
  the original address had been removed and added, the copy's route won, and with nftables flushed
  spoofed packets reached the host. The copy also made FRR forget its IPv6 next hop. nftables now rewrites the
  source of those errors, and the devices have no address.
- Blocking first made the conversion of a forwarding host, and its undoing, lose about 150 ms of traffic
  each. The first set-up now steers into an attached router before it blocks. A repair still blocks first.
- A firewall that drops all forwarded packets is not the gateway's to override, but the router stayed ready.
  Two counters around the other programs' chains now reveal it.

`test_spoofed_packets_arrive_without_both_filters` is the control for the tests of each filter.

## The host's own IPsec policies

The kernel applies only the best matching policy, so our allowing policy at priority 7301 overrode strongSwan's. In addition,
`disable_policy` skips every policy, and a packet that arrived with a tag never met one. The allowing policies now have the
last priority. The router's output needs another way past the default block, and a selector cannot match the input link.

| Way | Weakness |
|---|---|
| Always a mark from nftables | `flush ruleset` would stop traffic on every host, and the mark breaks rules that match a whole `fwmark`. |
| A mark from tc | It needs `act_skbedit` or `CAP_BPF`. |
| The nftables mark only while the host has policies (release 0.3.0) | The first policy applies only once the watcher has seen it. |

Release 0.4.0 [combines the first two](../bugs/gateway/first-ipsec-policy-applies-late.md), and no longer uses `disable_policy`.

### Tunnels

This was tested with ESP on Debian's Linux 6.1 under QEMU (`tests/installation/ipsec.py`).

A policy-based tunnel to a protected address of the host broke P1. The router validated the outer packet, and the
kernel forwarded the decrypted one as the router's output, with any source. The forward chain now drops it. By reading,
such a tunnel never carried traffic in both directions: the kernel encrypts before it enters `zm-inside`, and the forward
chain then sees an upstream link as the output.

| Way to let a policy-based tunnel work | Weakness |
|---|---|
| Decrypted packets bypass the router | A tunnel with the selector `0.0.0.0/0` would switch validation off. |
| A set of recently decrypted flows that skip the second policy check | Cleartext with the same addresses would pass too. |
| The router returns bare and tagged packets on different devices | It changes the packet path, and does not help outbound packets. |

None was built, because an XFRM interface needs no mechanism. It is a link like any other, and passes the test in both directions.

## Local delivery

Local delivery precedes every routing rule. Moving the `local` rule would change the default priorities of
other programs' rules. nftables therefore duplicates a packet for a protected address of the host into the
upstream device, and drops the original. Replies to control connections are recognised by a set with
timeouts, because connection tracking would cost every transit packet.
