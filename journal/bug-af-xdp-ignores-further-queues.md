# AF_XDP read only the first queue

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** On an interface with two receive queues, half of the flows were lost, and the router was ready.
- **Cause:** The driver binds one queue unless it gets `queue_count`.
- **Fix:** The router passes the interface's number of combined channels to the driver. It refuses an interface with
  more receive queues than it can read.
- **Cost and limits:** Such an interface needs `ethtool --set-channels`. Only the refusal is tested, because veth has no
  combined channels. The check runs only at the start.
- **Test:** `test_af_xdp_interface_with_unread_queues_is_refused` in `tests/carrier/test_dpdk_links.py`.
