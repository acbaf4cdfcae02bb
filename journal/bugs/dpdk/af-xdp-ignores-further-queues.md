# AF_XDP read only the first queue

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** On an interface with two receive queues, half of the flows were lost, and the router was ready.
- **Cause:** The driver binds one queue unless it gets `queue_count`.
- **Fix:** The router passes the number of combined channels to the driver, up to one per worker. It binds each further
  queue as a device of its own, which only receives.
- **Cost and limits:** Each further queue takes buffers, and one of DPDK's 32 devices. An interface with more than 7 of
  them is therefore refused. Combined channels have no test, because veth has none. Queues are counted only at the start.
- **Test:** `test_af_xdp_reads_every_receive_queue` and `test_af_xdp_interface_with_too_many_queues_is_refused` in
  `tests/carrier/test_dpdk_links.py`.
