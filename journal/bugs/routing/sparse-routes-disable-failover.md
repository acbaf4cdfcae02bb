# Sparse interior routes made all routers unready

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** After an aggregate route was replaced by a few subnets, both routers stayed unready. A link failure then
  lost half of the packets.
- **Cause:** Only a restart ended the fault of lost routes.
- **Fix:** It also ends once no sibling is ready. It lasts for at least 2 s, so that each sibling sees that.
- **Cost and limits:** After a sibling's restart, a router without routes is ready again. It still passes its packets to
  that sibling.
- **Test:** `tests/carrier/test_sparse_inside_routes.py`.
