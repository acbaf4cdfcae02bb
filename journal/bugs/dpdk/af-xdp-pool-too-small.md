# A router with small rings did not start on AF_XDP links with many queues

Found by an independent tester (a model).

**Cause.** The driver takes 2,048 buffers for the fill ring of each queue, and the pool counted only `descriptor_count`.

**Fix.** `Device::count_buffers` adds the fill and completion rings.

**Test.** `test_af_xdp_starts_with_small_rings_and_many_queues`.
