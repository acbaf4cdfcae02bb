# A tolerated clock step stops a router at 500 ms of skew

- **Found by:** An independent tester (a model), testing the fixes of the clock reference.
- **Symptom:** A router at +250 ms steps by 1.2 s while most servers are at -250 ms. It drops everything as `clock_invalid`.
  Release 0.3.0 did so only if the leader was among those servers.
- **Cause:** The check compares the stepped clock with the servers' median, so skew and step add up.
- **Fix:** A clock is also valid within 1.5 s of its own last offset that had an ordinary skew from the reference. The time in tags
  still stays within 0.6 s of the reference, so no older tag passes.
- **Cost:** None known.
- **Test:** `tests/failures/test_tolerated_step_with_skew.py`, `ClockReferenceTest`.
