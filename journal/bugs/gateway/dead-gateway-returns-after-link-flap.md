# A link flap returned a dead gateway to routing

- **Found by:** An independent tester (a model).
- **Symptom:** A gateway without a router attracted traffic for 0.5 s after its uplink had flapped.
- **Cause:** The flap deleted the route copies, and the watcher permitted sessions so as to reach the registry again.
- **Fix:** It does that only while a router runs.
- **Cost and limits:** None.
- **Test:** `test_dead_gateway_stays_withdrawn_when_its_uplink_flaps` in `tests/carrier/test_host_faults.py`.
