# The next steps of the packet path

This entry has no patch.

1. Run the long tests of `tests/dpdk/test_dpdk_lab.py` on an idle host. They have run only beside compilers, where three to six failed.
2. Find why a border with 1 or 8 workers loses packets in the first second of `zanmere-bench trial`, and why trials now hold, resend and reorder
   more packets than before the failure detector ([wire-time.md](../design/wire-time.md)).
3. Compare the goodput of six overloaded DPDK routers with and without the rate controller, on an idle host.
4. Give acknowledgements the kernel's arrival time, so that they need wake no worker. A prototype saved a fifth of the time of
   [sparse traffic](../design/sparse-traffic.md).
5. Time a border and its limit in the same second. Then merge the arrays between its stages ([border-time.md](../design/border-time.md)).
6. Run `make test-dpdk-cards` and the long DPDK case of `tests/upgrade/test_mixed_routers.py`. The rule for the strangers' queue has met only a model of a card.
7. Check that `RouterThatOnlyReceivesLearnsTheQueueSecretAfterItsRestart` fails without `PathManager::send_nonce`.
8. A removed member knows a router's queue secret until that router restarts. A new nonce after each removal would end that.
