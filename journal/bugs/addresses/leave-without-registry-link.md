# A router that reached only its witnesses dropped everything after a leave

- **Found by:** An independent tester (a model) that checked recorded histories.
- **Symptom:** From 13 s after exit 0, all inbound packets were dropped as `no_lease`.
- **Cause:** Only replicas told a router of its departure.
- **Fix:** The signed state announces the departure while the router is still registered, so witnesses relay it. The
  member is removed once that revision is settled. Letting witnesses serve removed routers was the alternative, but the
  command could not have waited for that.
- **Cost and limits:** It needs protocol version 4. A leave takes one more settlement.
- **Test:** `test_router_that_reaches_only_witnesses_learns_of_its_departure` in `tests/life_cycle/test_leave.py`.
