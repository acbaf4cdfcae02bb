# The kernel delivered spoofed packets to a DPDK router's host while the router was down

- **Found by:** An independent tester (a model), who kept spoofing while the router restarted.
- **Symptom:** On AF_XDP, about 1,300 spoofed IPv4 packets reached an enforced address of `host_device`, from the router's death until the next process had its port.
- **Cause:** With AF_XDP and mlx5, a port stays a kernel interface, with the MAC address of `host_device`. Without the router, the kernel gets its frames,
  and accepts a packet for any of its addresses on any link. The testbed had turned IPv6 off there, and its tests spoofed only beside a running process.
- **Fix:** The router refuses to start unless that interface has a reverse path filter and no IPv6. Such a filter passes nothing on a link without an address.
- **Rejected:** The unit's sandbox lets the router write no sysctl. A tc filter would outlast the package, and would leave the host open from the boot until
  the first start. A setting that the operator must make persistent covers that time too.
- **Not tested:** mlx5, for lack of a card. An interface that has an address of its own stays a link like a management port.
- **Tests:** `test_af_xdp_interface_that_would_open_the_host_is_refused`, and `test_host_device_address_that_is_enforced_while_the_router_is_down_is_validated`.
