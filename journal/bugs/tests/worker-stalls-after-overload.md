# A worker stalled for over 1 s after an overload under ThreadSanitizer (open)

- **Found by:** A developer (a model), in `make test-tsan`.
- **Symptom:** Once, two borders of one region reported "a worker is hung", 1 s apart, just after 20 s of overload. Each was ready
  again 3 ms after that report. The next 22 runs passed without one.
- **Cause:** Not established. One pass of the timers resends every packet that is due, however many. But killing or pausing a neighbour
  during the overload stalled no other router in eight runs. Releasing idle memory is another candidate.
  With the rate controller, a member reported it twice in one run, on a machine with a load of 100. Three further runs passed.
- **Fix:** None, because the stall cannot be reproduced.
- **Test:** `test_overload_costs_no_lease_and_ends_with_the_load` in `tests/failures/test_interference.py`. It is unchanged.
