# A node on a gateway was cut off while the gateway's router had no state

- **Found by:** An independent tester (a model) of the gateways. It was a gap in [another fix](../gateway/hosted-node-cut-off.md).
- **Symptom:** A border ran on an unprotected address of a gateway. After a boot, or a start of the router with an empty disk, 0 of 50 packets passed between two other members.
- **Cause:** The nodes' announcements counted only at addresses that the router had reported as unprotected. A router without a state reports none.
- **Fix:** The router reports whether it has a state. Until it has, the traffic of announced endpoints bypasses it in both directions, at every address.
- **Cost and limits:** Meanwhile, bare packets from any source reach those ports, where TLS or a tag authenticates them.
- **Test:** `test_border_outlasts_the_lease` in `tests/tun/test_hosted_nodes.py`.
