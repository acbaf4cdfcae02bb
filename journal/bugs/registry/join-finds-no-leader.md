# A lab's join found no leader on an overloaded host

- **Found by:** A developer (a model), in a churn run with 3,000 members. Another reproduced it at a smaller scale.
- **Attempt:** `bench.scale --churn 60 --shape 5x3x25`, with all nodes on 3 CPUs that other work shared. At 12,500 packets/s, which
  is the original load per CPU, no command failed. At 40,000 packets/s, 22 commands failed, each with "no leader of the registry
  answered" and "no answer" from all three replicas. Those that were read were joins, or removals that waited for them.
- **Cause:** The registries had leaders. In the first 100 s, their logs show no election but the one after the scripted kill.
  `lab join` has one timeout for all of its steps. A read that starts after that timeout gets no time, and blames the registry. By
  reading, the time goes into the wait for the lab's lock, which each join holds while it starts a process on the starved CPUs.
  That wait was not measured.
- **Outcome:** No promise of the registry is broken. The command exits 3, and can be repeated.
- **Fix:** A call that fails with almost none of the timeout left now says that earlier steps have used it up.
- **Test:** `test_timeout_behind_the_lab_lock_blames_no_registry` in `tests/lab/test_refused_join.py` holds the lock, which gave the
  same message on an idle host.
