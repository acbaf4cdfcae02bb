# The test of cold DPDK routers failed on a busy host

- **Found by:** A developer (a model). It failed in 5 of 6 runs.
- **Symptom:** Packets were lost at 1 Mpps.
- **Cause:** The workers lacked CPU time, whether they were cold or not. In five runs, no thread of a router waited over 28 ms for a CPU, and nothing was
  lost. Three of those were cold. In three others, the workers waited 1.1 to 1.3 s during the 2 s of load, and lost 0.7% to 25%. Two of those had a warm-up.
- **Fix:** None is needed. A polling worker [needs a core](../../../docs/dpdk.md#several-links-and-workers), and the long tests need an idle machine.
- **Test:** `test_cold_routers_lose_nothing_at_the_full_rate` in `tests/dpdk/test_dpdk_lab.py`.
