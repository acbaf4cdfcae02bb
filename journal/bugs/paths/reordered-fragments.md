# Reordering lost split packets

Found by an independent tester (a model), who tested the packet path.

**Symptom.** With 0 to 40 ms of jitter and no loss, about 40% of 10,000 packets/s of 1,500 bytes were lost.

**Cause.** `Reassembler` was a direct-mapped table of 256 entries. A collision discarded an incomplete packet, whose late
half then discarded the next. The resends exceeded their budget.

**Fix.** Incomplete packets stay in a map for each peer, for 2 to 3 s and within 16 MiB per worker. At that limit, the
peer that uses the most memory loses its oldest packet.

**Cost.** A packet whose fragments do not arrive back to back needs heap allocations. Others need none.

**Tests.** `DatagramLimitsTest.ReassemblesThousandsOfInterleavedPackets`, `ReassemblerTest`, and
`tests/failures/test_reordered_fragments.py` (long).
