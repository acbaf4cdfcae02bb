# Packets to unused addresses made a router's failure lose routed traffic

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** After a few packets to unused addresses, killing one of two routers lost 8 to 10% of the packets to routed ones.
- **Cause:** The fix for [one lost route](one-lost-route-drops-tagged.md) extended an unrouted address to its /24. The
  healthy router then held those packets for its dead sibling.
- **Fix:** Only surveyed addresses count as unrouted, and their packets wait for no failed sibling.
- **Cost and limits:** Each address of a lost subnet must be found by itself.
- **Test:** `test_packets_to_unused_addresses_keep_failover_lossless` in `tests/carrier/test_sparse_inside_routes.py`.
