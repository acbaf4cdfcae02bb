# Two counters were wrong with offloads

Found by an independent tester (a model), who tested the packet path.

**Symptom.** `router status` showed 16% too many bytes for a peer. After a burst of 120,000 packets into a paused router,
70,980 were in no counter.

**Cause.** Both routers counted the padding of datagrams. The kernel counts a dropped GRO message as one drop, however many
datagrams it holds. Its count also has only 32 bits, so the metric fell back when that wrapped.

**Fix.** Both routers count only stamps and packets. `DropCounter` adds the differences of the kernel's count in 64 bits,
and scales each by the datagrams per message of the next batch from that queue. This is exact for uniform messages, and
an estimate otherwise: the kernel does not report the size of what it drops.

**Cost.** One system call for each batch that is full or has at least 64 datagrams.

**Tests.** `tests/operations/test_counter_accuracy.py`, `DropCounterTest`, and
`SocketPortsTest.OverflowCountCoversTheDatagramsOfDroppedGroMessages`.
