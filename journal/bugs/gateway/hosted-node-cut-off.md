# A node on a gateway was cut off when the gateway's router had no lease

- **Found by:** An independent tester (a model) of recent gateway fixes. It was a regression of [another fix](unprotected-address-outlasts-lease.md).
- **Symptom:** A region's only border ran on an unprotected loopback address of a member's gateway. 18 s after that member's router was killed,
  0 of 50 packets passed between two other members. A replica of the parent alliance on such an address was lost to its majority.
- **Cause:** After the lease, only the router's own endpoint and the replicas of its own alliance bypassed it. The router knows no other nodes of its host.
- **Fix:** Each replica and router announces its endpoints as names of abstract Unix sockets. While an address has expired, the watcher reads those
  names and lets their input bypass the router. That includes a node that starts during the outage, and ends when the node exits.
  Recognising node traffic by its source port or first bytes was rejected, because a spoofed packet could then reach any port.
- **Cost and limits:** One or two file descriptors for each node. The watcher reads the list of Unix sockets at each check without a lease, which was
  not measured. A node of 0.3.0 announces nothing, so it stays reachable only as a replica of the router's own alliance. Any local program can announce
  a port. Metrics ports and ICMP errors still need the lease.
- **Test:** `tests/tun/test_hosted_nodes.py`.
