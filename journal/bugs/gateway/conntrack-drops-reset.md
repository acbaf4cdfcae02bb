# A stateful firewall dropped the resets of closed ports

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** With `ct state invalid drop` on a TUN gateway, a native connection to a closed port timed out instead of being refused.
- **Cause:** Connection tracking deletes an entry whose first reply is a reset. That happened in the reset's first pass, so it had no entry in the second.
- **Fix:** nftables clears the flag just before connection tracking in the first pass, and restores it just after. The entry ignores that acknowledgement,
  and takes the reset in the second pass. `notrack` was rejected, because NAT must translate a reset for a member before the router tags it.
  The first attempt used `tcp flags set`, which did nothing on Linux 7.3. The second missed the resets of the gateway's own addresses.
- **Cost and limits:** Two more hooks for received packets, and two for sent ones, not measured. The entry of a refused tagged connection lasts for the
  timeout of an unanswered SYN. A refusal with a sequence number other than 0, which RFC 9293 does not allow, is still `invalid`. A DPDK router has no such passes.
- **Test:** `test_connection_tracking_passes_the_reset_of_a_closed_port` in `tests/tun/test_nat.py`.
