# Frames that found an AF_XDP ring full were not counted

- **Found by:** A developer (a model), by [reading the driver](../../design/assumptions.md).
- **Symptom:** A paused router with `descriptor_count = 256` lost most of a burst, and its counter missed that.
- **Cause:** DPDK's driver reports the socket's `rx_dropped`, but not its `rx_ring_full`.
- **Fix:** The router reads that counter from its AF_XDP sockets.
- **Cost and limits:** One system call per socket every 50 ms.
- **Test:** `test_af_xdp_counts_the_frames_that_find_its_ring_full` in `tests/carrier/test_dpdk_links.py`.
