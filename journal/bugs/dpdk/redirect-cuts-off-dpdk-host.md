# An ICMPv6 redirect cut a DPDK router's host off from the inside

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** The replicas were behind the router, and the upstream's route had a link-local next hop. The lease ended for good.
- **Cause:** The upstream redirected the host to the edge router, but the host's frames leave only through the outside device.
- **Fix:** The host device gets no ICMPv6 redirect. By reading, Linux ignores an IPv4 redirect to a neighbour that it cannot resolve.
- **Cost and limits:** The host ignores redirects to other routers on the outside too.
- **Test:** `test_host_reaches_the_inside_although_the_upstream_redirects_it` in `tests/carrier/test_dpdk_edge_router.py`.
