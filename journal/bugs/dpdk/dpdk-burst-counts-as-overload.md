# A DPDK worker took a burst for an overload too early

- **Found by:** A developer (a model), in a review of changed tests.
- **Symptom:** A test's burst had been lowered from 8,000 to 6,000 frames, for a `backlog_size` of 10,000.
- **Cause:** A change for speed had cut the input's share of the backlog to two fifths.
- **Fix:** The share is three fifths, and the test has 8,000 frames again.
- **Cost and limits:** During such a burst, output has a third less space. The rates were not measured again.
- **Test:** `InputWithinTheLimitOfTheBacklogArrivesInOrder` in `tests/dpdk/worker_port_test.cpp`.
