# The watcher's memory grew without bound

- **Found by:** An independent tester (a model) of the gateways. No release read NAT rules.
- **Symptom:** With 20,000 NAT rules and 85 updates per second of an unrelated set, the watcher grew by 70 MiB per second, and its check of the rules never ended.
- **Cause:** Each transaction interrupts a netlink dump. The watcher repeated it by recursion, and each level kept its replies.
- **Fix:** A loop repeats it. For NAT rules and their sets, the third result counts even if it was interrupted. It is only wrong if those changed meanwhile, and they are then read again.
- **Cost and limits:** Such a wrong result lasts until the next check, which [follows within seconds](nat-check-follows-change-late.md).
- **A regression:** An independent tester (a model) showed that rule changes in another chain made a harmless gateway unready 29% of the time, because the dump skipped a counterpart. Each rule names its
  predecessor, so a gap now keeps the previous result. Only the last rules of a chain can be skipped unnoticed. `test_changes_of_other_nat_rules_cause_no_conflict` shows it.
- **Test:** `test_nat_check_ends_while_another_program_updates_a_set` in `tests/tun/test_nat_conflicts.py`.
