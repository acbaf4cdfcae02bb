# A revoked router stayed in routing

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** A router was revoked while its sibling was drained. It kept its sessions and dropped everything, even
  after the sibling had resumed.
- **Cause:** It waited for a sibling in service, but a revoked router gets no newer state.
- **Fix:** A revoked router always withdraws, and its watcher does not ask for a sibling either.
- **Cost and limits:** A member's only router also ends its sessions when it is revoked.
- **Test:** `test_router_that_is_revoked_beside_a_drained_sibling_withdraws` in `tests/carrier/test_host_faults.py`.
