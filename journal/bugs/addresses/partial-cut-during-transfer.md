# A partial cut lost packets to a prefix in a transfer

**Found by.** An independent tester (a model) of packet histories.

**Symptom.** If the source was shared, one border's cut lost up to 404 of 8,500 packets, and sent others to the future
owner.

**Cause.** The previous hop inferred a return from the addresses, which were valid in both directions.

**Fix.** A returning packet has the highest relay count, which release 0.3.0 ignores on that hop.

**Cost.** A previous hop of release 0.3.0 would forward such a packet to the other owner. Until protocol version 4 is
active, a border therefore still holds the resent ones.

**Tests.** `ReturnTest.TakesBackAPacketWhoseSourceIsValidInBothDirections`.
