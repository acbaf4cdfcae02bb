# A delegated packet missed the router that had its route (partly open)

- **Found by:** An independent tester (a model) of the gateways. No release had the bug.
- **Symptom:** Two of three routers lacked a route, and 319 of 464 packets were lost. With two routers and unused address space, one router's lost routes cost 330 of 480. All routers were ready.
- **Cause:** A router always delegated to its last sibling, even if the packet came from there. With unused space, the healthy router delegates too, and its sibling had to deliver.
- **Fix:** A delegated packet descends the ring, and returns to its sender last. A router that has found the destination unrouted may pass it on once more than it has siblings, so that it
  returns to the first one. Letting a routed destination override the samples was rejected, because a discarded probe looks like a routed one to a DPDK router.
- **Cost and limits:** A packet for an address that no router can route takes one more hop. A packet still takes at most three, so with four or more routers it can miss the only one with the route.
- **Both triggers at once:** Another independent tester (a model) combined them. With unused space, and two of three routers without the route, 19% to 66% of the packets stayed lost. The working
  router delegated too, and the last hop could not tell which of its siblings that was. A TUN gateway's survey is exact, so it now delivers a delegated packet whose destination it has found routed.
  Doing that for every packet would lose them for up to 20 s after a loss of all routes, until each destination has been surveyed again.
- **Still open:** The same rule would lose packets behind DPDK routers with a discard route. The DPDK case of `test_sparse_router_delivers_what_both_siblings_cannot_route` is expected to fail.
- **Test:** `test_sparse_router_delivers_what_its_sibling_cannot_route` and `test_third_router_delivers_what_both_siblings_cannot_route` in `tests/carrier/test_sparse_inside_routes.py`.
