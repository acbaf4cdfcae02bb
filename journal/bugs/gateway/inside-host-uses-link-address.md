# An inside host could use another member's addresses

**Found by** the project's earlier review, and shown by an independent tester (a model) of the gateways.

**Symptom.** A host sent 200 of 200 packets with an unused address of a DPDK link, which another member owns. Without a
lease, it could also use any node's address.

**Cause.** The whole subnet of a link counted as the edge router's. Without a lease, every known node counted as being
behind the router.

**Fix.** In another member's enforced subnet of a link, only the edge router's addresses pass. The router learns the unlisted ones
from ARP and neighbour discovery on the inside port. An edge router may send none for hours, so the router also solicits the source of
each sampled drop. Without a lease, a foreign node's address passes only towards other nodes.

A first fix left out the subnets without `inside_next_hop`, and packets to the link's own addresses. ICMP errors still pass from the
whole subnet, so that path MTU discovery never waits. No host answers them, and a member's router replaces their source.

**Cost.** After a start, the first packets from an unlisted address of the edge router can be lost. A flood of spoofed packets from
the inside prolongs that, because a worker samples only 10 drops per second.

**Test.** `carrier/test_foreign_addresses.py`, `NodeTrafficTest`.
