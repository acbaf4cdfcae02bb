# A packet that was routed back into its bridge met only one filter

- **Found by:** An independent tester (a model) suspected it, and a developer (a model) reproduced it.
- **Symptom:** After `ip xfrm policy setdefault fwd accept`, a gateway without its watcher routed spoofed packets between
  two hosts of an unlisted bridge.
- **Cause:** The [exception for bridged frames](bridge-ports-cut-off.md) compared only the input and output links.
- **Fix:** A table of the bridge family marks the frames that a bridge forwards, and the exception needs that mark.
- **Cost and limits:** Two hooks for each bridged frame, not measured.
- **Test:** `test_nftables_alone_drops_a_packet_that_is_routed_back_into_its_bridge` in `tests/tun/test_host_conditions.py`.
