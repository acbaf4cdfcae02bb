# Any local user could exempt a port of a gateway from validation

- **Found by:** A reviewer (a model), from the code.
- **Symptom:** A process of any user bound the abstract socket name `zanmere-node/udp/ADDRESS:PORT`. That port then took every packet while the
  router had no lease or no state, also if it belonged to another user's service. Binding a node's name first also kept that node from announcing itself.
- **Cause:** The watcher read the names from `/proc/net/unix`, which does not show a socket's owner.
- **Fix:** The watcher lists the sockets with `sock_diag`, and accepts only those of root and of the router's user. A node whose name is taken appends a random suffix.
- **Rejected:** Accepting the owner of the announced port would still let a compromised service open itself. `SO_PEERCRED` needs a node that accepts connections.
- **Cost:** A node on the gateway that runs as a third user needs the lease. The package runs all nodes as `zanmere`.
- **Test:** `test_announcement_of_another_user_opens_no_port` in `tests/tun/test_hosted_nodes.py`, and `NodeEndpoints.OccupiedNameDoesNotPreventAnAnnouncement`.
