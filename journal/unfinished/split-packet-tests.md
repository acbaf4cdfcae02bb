# Unfinished: the differential test's parts, and two changes to the main job's benchmark

The patch changes only Python files.

| Change | State |
|---|---|
| The differential test sends split packets as parts, and its model joins them | Seven of eight cases passed in two runs, before the test's timestamps ended in 16 zero bits. `t0-r0-m0-SocketDriver` failed once, and its assertion was not kept. One random timestamp in 32,768 equalled a queue secret and overtook the others, which is the suspected cause. |
| `bench.main_job` uses one load thread per 750,000 packets/s | Linted, not run. With the default of 1.5 Mpps, the generator limited the baseline to 3.46 Mpps. |
| `bench.main_job` reports the routers as the limit if a trial with a slow generator also lost packets | Linted, not run. Today it then calls the rate a lower bound. |

## Next steps

1. Apply the patch, run `tests/differential` ten times, and run `make bench-main` on an idle host. Put its figures into `docs/performance.md`, whose
   socket figures are still those of an earlier release.
2. Six socket routers on 10 CPUs still lose up to 0.13% of 2 Mpps in 22 s ([split packets](../design/split-packets.md)). First record in which socket.
   Then measure again with shorter retention times, and test `Stamp::kReportsMtu` before `measure_packet_too_big` in `Dispatcher::report_mtu` (1.7% of the time).
3. The path simulation runs at version 1, so it sends fragments. It passed once with parts forced on. Run it at version 5; its
   helpers that read payloads must then skip the parts.
4. [Sparse traffic](../design/sparse-traffic.md) is no cheaper than in 0.4.0.
