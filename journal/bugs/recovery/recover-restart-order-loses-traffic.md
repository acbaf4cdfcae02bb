# The restarts after a recovery onto new replicas lost traffic

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** Restarting the routers in the order of `router list` lost 15% of the packets.
- **Cause:** That order began with the witnesses. A witness of the new incarnation must not attest the old one, because it
  confirms the new one's removals. The other routers therefore lost their leases until their turn.
- **Fix:** The command prints a safe order, which the manual requires, and `router list` has the alliance's own borders last.
- **Test:** `test_restarts_in_the_printed_order_lose_no_packet`.
