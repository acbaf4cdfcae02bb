# The next steps of the packet path

This entry has no patch. [wire-time.md](../design/wire-time.md) has the figures.

1. Find why overloaded routers on vhost-user collapse into resends (`test_overloaded_routers_keep_delivering`). The case `vhost-user-2000000` of
   `test_killed_and_hung_borders_lose_no_packet` fails for it, on its bound for the deliveries.
2. Run the long tests of `tests/dpdk/test_dpdk_lab.py` on an idle host. They have run only beside compilers.
3. One limited router makes all packets of its route pass the dispatcher and the bundler's copy. So does an unready border with a transfer, which then takes about twice as long per packet.
   `Dispatcher::transmit_packet` could tag a first transmission in its frame.
4. Two equal-cost paths that differ by 50 ms lose none of 200,000 packets/s on an idle host, in four runs. On shared CPUs they lost 8% and 17%, and one warm-up at 5,000 packets/s
   did not deliver the exact count.
5. Give acknowledgements the kernel's arrival time, so that they need wake no worker. A prototype saved a fifth of the time of
   [sparse traffic](../design/sparse-traffic.md).
6. Merge the arrays between a border's stages. Further prefetches gain nothing ([border-time.md](../design/border-time.md)).
7. Run `make test-dpdk-cards` and the long DPDK case of `tests/upgrade/test_mixed_routers.py`. The rule for the strangers' queue has met only a model of a card.
8. Check that `RouterThatOnlyReceivesLearnsTheQueueSecretAfterItsRestart` fails without `PathManager::send_nonce`.
9. Trace when and where six socket routers on 10 CPUs lose up to 0.04% of 2 Mpps.
10. A removed member knows a router's queue secret until that router restarts. A new nonce after each removal would end that.
