# The DPDK back end: a bump in the wire

## Problem

With one packet per frame, no path through the kernel forwards 1 Mpps on a core, even without tags:
0.14 on UDP sockets, 0.45 on AF_XDP over veth, 0.62 on TUN with io_uring. The job needs 2.

## Where the router sits

| Option | Result |
|---|---|
| An IP hop with its own routing table | Needs a routing daemon, a copy of the kernel's routes and neighbours, ICMP and hop limits. Both neighbours must be renumbered. Not built. |
| **A bump in the wire** | Needs two next hops. A native packet keeps its frame, so VLANs and padding need no code. Nothing passes without the process. |

What bypasses the rules is a list of what no router forwards. A list of what to inspect would have let a
spoofed packet through under MPLS, PPPoE, SNAP or a third VLAN tag. The first draft also passed all
traffic between two addresses of the link. That would have been an option that switches validation
off, so it was narrowed to neighbour discovery, and BGP uses `routing_peers` as on every back end.

Next hops could have been learnt from passing frames. That fails on an exchange point, and after a
restart on an idle link. The kernel could have resolved them through a TAP device, but a lab has no
root. The router's own ARP and neighbour discovery take 200 lines. With ARP probes and a link-local
source they need no address on the link, which matters because carriers' links are /31.

## Idle workers

Receive interrupts exist for some drivers only, and not for memif. A worker instead spins for 0.1 ms, and
then sleeps for a quarter of its idle time, at most 1 ms. An idle lab router takes 2.5 to 3% of a core.

## The lab

A switch process would take five more cores for six routers, so links are point to point. DPDK's 32
devices then limit an alliance, and a joining member would need new devices in running routers. So a lab
router also keeps its sockets (`use_sockets`), for destinations to which no link has a route. A link that is
down does not fall back, so a test cannot pass by accident; one test also counts the kernel's UDP
datagrams. In return `lab join`, `lab load`, several hosts and the UDP endpoints all work unchanged.

## Faults of the drivers

- **memif unmaps its rings under a running burst** when the peer exits, which crashes the survivor. A
  lab's client exits all the time. The driver has no hook, but between marking the device disconnected and
  unmapping it calls `rte_intr_callback_unregister`. The program overrides that symbol, and waits there for
  an RCU grace period of the workers. A `SIGSEGV` handler and parking the interrupt thread were the
  alternatives; the first is unsafe, and the second stalls the workers periodically.
- **A memif client never reconnects**, and its control code has no lock. The link monitor restarts it on
  the interrupt thread.
- **A zero-copy memif client closes the file of DPDK's memory** when its first link comes up, so a later
  link maps some other file and gets `SIGBUS`. The benchmark's card completes both handshakes together.
  The lab, whose routers start in any order, copies.
- **`net_af_packet` reassembles IPv4 fragments**, because it always sets `PACKET_FANOUT_FLAG_DEFRAG`. The
  packet suite lost every 3,000-byte datagram on it, and none on `net_af_xdp`. The tests use the latter.

## Acknowledgements under overload

The first version let acknowledgements share the device's queue with data. The guess was that their
repetition would cover the loss. It did not: a border with a capacity of about 2 Mpps delivered 0.47 of 7
Mpps and 0.94 of 5, with a million resends in 4 s. A flow rule could give them a queue of their own, but
only on some cards. The second version moved a backlog to a queue in software after 128 full bursts in a row,
and let acknowledgements overtake it. At 4 Mpps the same border then resent 69 packets.

That queue made an overload sustain itself. Each frame was loaded from memory twice, so a worker that had
fallen behind once could not catch up. Six routers at 2 Mpps lost 6.9%, with a median delay of 130 ms.

The third version has no queue. After 1,024 full bursts in a row, the worker reads the excess, keeps the
acknowledgements and link protocols, and frees the rest. The next run of the six routers lost 0.38%, with a
median of 2.5 ms. One pause of the sender ended that mode, and a border at twice its capacity then resent 5%.
So for a second after a discard, 64 full bursts are enough. A border at three times its capacity still resent 2.3% in
its first 2 s, because 1,024 bursts outlast the timeout. With 256 it resends under 1%.

| Full bursts before the first discard, and before a repeated one | Resends of a border at 6 Mpps, worst of 9 | Runs of 9 in which six routers at 2 Mpps lost over 1% |
|---|---|---|
| 1,024 and 64 | 29% | 1 |
| **256 and 64** | 0.3% | 1 |
| 256 and 256 | 13% | 1 |

## Checks

The frame parser and the neighbour agent ran 37 million fuzzed frames under AddressSanitizer and
UndefinedBehaviorSanitizer without a finding. No physical card was available.
