# Bounded drops from a backlog

**State.** Neither compiled nor tested. When an overload starts, `Dispatcher::release_backlog` reroutes and drops a whole backlog in one call, which can be
a second of traffic. The patch bounds that to 4,096 packets for each poll. It is a guess at why a worker once took over 1 s for a batch under
ThreadSanitizer (`test_overload_costs_no_lease_and_ends_with_the_load`). `NeighborTable::flush_backlog` and the resends that follow it are unbounded too.

## Next steps

1. Build it, add a test, and run the path simulation.
2. Fix the nearly full host, which is the first item under "What remains" in `journal/design/rate-control.md`. Alternate af6e93f65 and main with
   2 Mpps through six socket routers with three workers each on 10 CPUs, and check the onset at a CPU-bound border with each fix.
