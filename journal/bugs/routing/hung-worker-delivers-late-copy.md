# A router that hung within a batch delivered it seconds later

- **Found by:** One run of the suite on an idle machine.
- **Symptom:** A packet arrived a second time 3.8 s after the first, when a stopped router resumed. The manual allows copies only if the router resumes within 1.5 s.
- **Cause:** The worker checks the timestamps once for a batch, and a TUN device takes one system call for each packet. A worker that was stopped between
  them wrote the rest when it resumed. The sender had meanwhile resent those packets to the sibling. DPDK's transmit backlog had the same gap, because it
  expired frames only after it had offered them.
- **Fix:** A port discards output 1.5 s after it has received the batch. It reads the clock before each write, and before each burst.
- **Cost and limits:** One clock reading for each system call. A worker can still be stopped in the few instructions between that reading and the call.
  A member's only router loses that batch, like the packets that have expired in its receive queue.
- **Test:** `SocketPortsTest.BatchIsNotDeliveredAfterAHang`, and `test_traffic_leaves_a_hung_router_and_returns` in `tests/carrier/test_routing.py`.
