# Many NAT rules delayed the watcher's repairs

- **Found by:** An independent tester (a model) of the latest fixes. No release had the bug.
- **Symptom:** With 16,000 `snat` rules the watcher used a whole CPU, and a repair took 2.5 s instead of 0.7 s.
- **Cause:** Each of the watcher's checks walked all rules, with a route query for each and a quadratic search. Each nftables transaction made it read them again before the repair.
- **Fix:** The rules are read and walked on another thread, which then pauses for 25 times the CPU time that it took, or [less after a change](nat-check-follows-change-late.md). The watcher waits at most 20 ms for it, after its repairs. The search uses a hash table.
- **Cost:** With thousands of rules, the status follows a change of them seconds later. A command that changes the links still walks the rules while it holds the settings' lock.
- **Test:** `test_many_nat_rules_leave_the_watcher_idle` in `tests/tun/test_nat_conflicts.py`.
