# One peer's false round trips delayed the failover from another

**Found by.** An independent tester (a model) suspected it, and a developer (a model) reproduced it in a unit test.

**Symptom.** After one peer had stated a round trip of 1.4 s and then its true one, the resends to all peers waited for up to 500 ms.

**Cause.** The shorter timeout put a deadline in the past. The worker took that for its own stall, which lengthens all timeouts.

**Fix.** A deadline counts as missed only from the peer's latest datagram on. A late timer still shows a real stall.

**Cost.** None measured.

**Tests.** `DatagramLimitsTest.FalseEchoValuesDelayNoResendToAnotherPeer`.
