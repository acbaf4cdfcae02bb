# Polling a flooded default queue less often

**State.** The patch is complete for a border. `worker_port_test` and clang-tidy pass. No process-level test has run on it, and its
branch for a member router has not been measured. It acts only on a device with flow rules, while a flood uses up its tokens.

**Cause.** Each poll of the flooded queue yielded a batch of four frames. The worker prefetches one batch ahead, so the following
data batch was not prefetched.

| Border, off-path flood, emulated flow rules, busy machine | Without | With the patch |
|---|---|---|
| One worker, 2.2 Mpps beside 8 Mpps: delivered Mpps in 9 alternating trials of 1 s | 1.27 (1.13 to 1.98) | 2.05 (1.58 to 2.17) |
| Two workers on 8 CPUs with their load, 2 Mpps beside 10 Mpps, 22 s: loss | Not run beside it | 0, 0, and 0.22% (ended after 14 s) |

## Next steps

1. Apply the patch. Repeat `zanmere-bench trial --workload wire-off-path --role border --rate 2e6 --duration 22 --repeat 5` on an idle
   machine, and `--workload wire-internet --rate 10e6 --off-path-flood 10e6`. Both figures in `docs/performance.md` precede the patch.
2. Measure `--role ingress` and `--role egress` beside the flood. No workload has inbound native traffic, so the promise that it loses
   nothing to a flood of datagrams is untested. A fourth queue, for datagrams without the secret, would keep that promise at any rate.
3. Without flow rules, two workers still lose 1% to 24%. Half of each batch is handed off, so small batches may defeat the prefetch there too.
   Filling each batch from several polls before it is committed would address both cases, and could replace this patch.
4. Profile 8 workers (`journal/design/wire-time.md` lists the candidates), and spread the driver's mbuf prefetches over the MAC loop.
5. An idle DPDK lab router takes 5.1% to 5.7% of a core, which fails the last check of the long six-router test. The release's share on the
   same machine is unknown.
6. Check that `RouterThatOnlyReceivesLearnsTheQueueSecretAfterItsRestart` fails without `PathManager::send_nonce`. Run `make test-dpdk-cards` and
   the long DPDK case of `tests/upgrade/test_mixed_routers.py`: neither has run since the memif driver and the start of devices changed.
7. A removed member knows a router's queue secret until that router restarts. A new nonce after each removal would end that.
