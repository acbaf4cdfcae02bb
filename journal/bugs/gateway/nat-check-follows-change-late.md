# A change among many NAT rules was reported half a minute late

- **Found by:** An independent tester (a model) of the gateways. No release read NAT rules.
- **Symptom:** With 20,000 rules, a conflicting rule was reported after 36 s, and the router stayed unready for 28 s after its deletion.
- **Cause:** After each check, the watcher paused for 25 times its CPU time, whatever changed meanwhile.
- **Fix:** After an nftables transaction, the factor is 3. With 16,000 rules, readiness returned after 1.7 s instead of 15.7 s (one run each).
- **Cost and limits:** While other programs keep changing nftables, the check can use a quarter of one CPU. A change of routes or of iptables-legacy still waits for the long pause.
- **Test:** `test_change_of_many_nat_rules_shortens_the_pause_between_checks` in `tests/tun/test_nat_conflicts.py`. A transaction that overlaps a check causes one more,
  so `test_many_nat_rules_leave_the_watcher_idle` now requires its limit in two consecutive intervals of five.
