# An inside host could use another member's addresses (partly open)

**Found by** the project's earlier review, and shown by an independent tester (a model) of the gateways.

**Symptom.** A host sent 200 of 200 packets with an unused address of a DPDK link, which another member owns. Without a
lease, it could also use any node's address.

**Cause.** The whole subnet of a link counted as the edge router's. Without a lease, every known node counted as being
behind the router.

**Fix.** In an enforced subnet that contains `inside_next_hop`, only that address and listed ones pass. Without a lease,
a foreign node's address passes only towards other nodes.

This remains open for the link's other subnets, where the router does not know the edge router's address. Dropping them
would drop that router's ICMP errors, and it may send no neighbour discovery for hours after a restart. Soliciting each
new source on the inside port has not been tried.

**Cost.** An edge router's further addresses in that subnet must be listed, except for ICMP errors. No host answers
those, and a member's router replaces their source. Packets to the link's own addresses were excepted at first, but the
router drops their replies anyway.

**Test.** `carrier/test_foreign_addresses.py::test_inside_host_cannot_send_with_an_unused_address_of_the_link`, with an
expected failure for the open case, and `NodeTrafficTest`.
