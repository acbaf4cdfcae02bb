# A stale route copy dropped traffic after a drain

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A peering link was unplugged during a drain. Afterwards the gateway dropped all packets for that peer's
  prefixes for 2 minutes.
- **Cause:** The copies stayed until all sessions had returned, and a copy precedes every route to a shorter prefix.
- **Fix:** The watcher deletes a copy that a working route of the same side covers, if its link has no carrier, or 3 s
  after the first session has returned. A default route thus never replaces a route to the inside.
- **Cost and limits:** A copy whose next hop has failed behind a working link still loses packets for those 3 s.
- **Test:** `test_stale_route_copy_does_not_hide_the_default_route` in `tests/carrier/test_host_faults.py`.
