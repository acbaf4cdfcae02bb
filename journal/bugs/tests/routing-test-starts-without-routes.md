# A routing test killed a router before routing had converged

- **Found by:** A developer (a model), in repeated runs.
- **Symptom:** In about 1 of 20 runs with DPDK routers, native traffic was lost for 1.3 to 2 s.
- **Cause:** A BGP session can outlast the routers' start, while its routes arrive seconds later. The set-up waited only
  for sessions.
- **Fix:** It also waits for each session's routes, which delayed 22 of 80 runs.
- **Cost and limits:** One of those 80 runs still failed, with 1.04 s, at a load average of 70. The neighbour's BIRD
  stalled for 0.76 s while it ended the session. In 14 further runs at a load average of 22, no BIRD waited in the kernel
  for over 20 ms, and no outage exceeded 0.56 s. The suspect is the [RTNL lock](../../design/routing-withdrawal.md), which all namespaces share.
- **Test:** `test_traffic_leaves_a_killed_router_and_returns` in `tests/carrier/test_routing.py`.
