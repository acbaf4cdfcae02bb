# AF_XDP dropped frames just below some MTUs

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** With `mtu = 2000`, no packet of 1,850 bytes passed.
- **Cause:** The buffers had no space for the kernel's 256 bytes of XDP headroom.
- **Fix:** They have that space if a device uses AF_XDP.
- **Cost and limits:** Up to 256 more bytes per buffer at such MTUs.
- **Test:** `test_af_xdp_passes_frames_up_to_the_mtu` in `tests/carrier/test_dpdk_links.py`.
