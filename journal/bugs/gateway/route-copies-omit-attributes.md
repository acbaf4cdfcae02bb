# Route copies lacked metrics and encapsulation

- **Found by:** A model that reviewed the code.
- **Symptom:** The copy of a route with `mtu 1400` had no MTU.
- **Cause:** Only the destination, the source and the next hops were copied. The snapshot from before a failure also
  held only the default routes and those to the replicas.
- **Fix:** Copies keep their metrics and their encapsulation. The snapshot also has the routes to the peers and to the
  sample addresses of the member.
- **Cost and limits:** One route lookup per peer and second. Encapsulation and the larger snapshot have no test.
- **Test:** `test_stale_route_copy_does_not_hide_the_default_route` in `tests/carrier/test_host_faults.py`.
