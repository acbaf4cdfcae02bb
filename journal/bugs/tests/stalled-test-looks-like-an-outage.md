# A stall of the test process looked like a routing outage

- **Found by:** Repeated runs of the suite at a load average of 90 to 190.
- **Symptom:** `test_router_without_a_lease_withdraws_and_still_gets_the_next[dpdk-bird]` reported outages of 1.1 and 4.6 s, in 3 of 32 runs.
- **Cause:** In the two runs whose logs were kept, BIRD had moved the routes within 0.3 s. The test counts a packet as lost if it is 1 s late, and took both
  times in its own threads: before a round of sends, and after the read. The whole process had stalled for about 1 s, and then sent 120 rounds in 76 ms.
  This may also explain [an earlier failure](../routing/routing-outage-of-three-seconds.md).
- **Fix:** The arrival time is the kernel's, and the delay counts from the end of the round. The limit of 1 s is unchanged.
- **Test:** `check_outage` in `tests/carrier/test_routing.py`.
