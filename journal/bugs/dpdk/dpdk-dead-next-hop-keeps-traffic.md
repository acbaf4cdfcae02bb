# A DPDK router kept using a silent next hop

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** With two links whose routes differed, 0 of 500 packets arrived after one next hop had gone silent.
- **Cause:** Only a link with equal routes counted as a replacement.
- **Fix:** Each lookup prefers a working interface of the same side, and takes a silent one only as the last resort.
- **Cost and limits:** None.
- **Test:** `test_link_with_other_routes_replaces_a_silent_next_hop` in `tests/carrier/test_dpdk_links.py`.
