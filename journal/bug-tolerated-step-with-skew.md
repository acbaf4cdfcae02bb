# A tolerated clock step stops a router at 500 ms of skew (open)

- **Found by:** An independent tester (a model), testing the fixes of the clock reference.
- **Symptom:** A router at +250 ms steps by 1.2 s while most servers are at -250 ms. It drops everything as `clock_invalid`.
  Release 0.3.0 did so only if the leader was among those servers.
- **Cause (by reading):** The check compares the stepped clock with the servers' median, so skew and step add up.
- **Not tried yet:** Checking the time in tags instead, which stays near the reference.
- **Test:** `tests/failures/test_tolerated_step_with_skew.py`, expected to fail.
