# A stalling peer exhausted the retention memory of others

Found by an independent tester (a model), who tested the packet path.

**Symptom.** With `recovery_memory_mib = 32`, 13 KB/s to a peer that paused for 0.7 s in each second made a healthy peer
lose 20% of its packets as `send_failed`.

**Cause.** All peers shared the blocks of the retention pool, so one small packet pinned 256 KiB until its timeout. A
packet was split only from a retained copy. A reassembled packet needed the pool too, and was discarded without it.

**Fix.** A channel whose acknowledgements are 40 ms overdue retains its packets in separate blocks. With an exhausted pool,
packets are split and reassembled in buffers that last for one batch.

**Cost.** One more open block. Once the pool is half full, a DPDK worker copies the packets for a stalled peer instead of
tagging them in place.

**Tests.** `DatagramLimitsTest.StalledPeerPinsFewRetentionBlocks`,
`DatagramLimitsTest.SplitsAndReassemblesWithAnExhaustedRetentionPool`, and
`tests/failures/test_pinned_retention_blocks.py` (long).
