# A worker stalled for over 1 s after an overload under ThreadSanitizer (open)

- **Found by:** A developer (a model), in `make test-tsan`.
- **Symptom:** Once, two borders of one region reported "a worker is hung", 1 s apart, just after 20 s of overload. Each was ready
  again 3 ms after that report. The next 22 runs passed without one.
- **Cause:** Not established. One pass of the timers resends every packet that is due, however many. But killing or pausing a neighbour
  during the overload stalled no other router in eight runs. Releasing idle memory is another candidate.
  With the rate controller, a member reported it twice in one run, on a machine with a load of 100. Three further runs passed.
- **Measured:** After one poll was limited to 2,048 drops from a backlog, the longest batch of three runs took 25 ms of CPU time, and up to 323 ms at a load of 135.
  With random stops of four routers, the longest pass of the timers took 67 ms of CPU time. The earlier code was not measured.
- **Fix:** That limit, which may not be the cause. Waits for a CPU can stretch a batch more than tenfold. The resends of one pass still have no limit.
- **Test:** `test_overload_costs_no_lease_and_ends_with_the_load` in `tests/failures/test_interference.py`. It is unchanged.
