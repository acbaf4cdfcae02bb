# A recovery stored its host's wrong clock

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** After a recovery on a host whose clock was two days ahead, every change was refused as a possible replay.
- **Cause:** Requests that were signed before the recovery are invalid, and only clocks decided that.
- **Fix:** The command takes the median of the attesting witnesses' clocks. A forced recovery may have none. So the leader sends its
  certificate to a client whose time it may refuse. The client verifies it, and signs that revision with the request, which
  proves that the request is later than the recovery.
- **Regression:** A command that outlasted a recovery [repeated its change](request-repeated-across-recovery.md).
- **Rejected:** Taking the first leader's clock would let one faulty replica replay old requests.
- **Cost:** Such a request is about 15 bytes longer. It needs protocol version 4; before that, a second recovery ends the refusals.
- **Tests:** `test_recovery_on_a_host_whose_clock_is_ahead_blocks_no_change`,
  `ProposalTest.RevisionOfTheRecoveredRegistryDatesARequestWithoutAClock`.
