# The copy of a routing rule for a whole mark came too late

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** With `fwmark 1 table 100` and a later rule of the same priority, 0 of 50 tagged packets arrived, and the
  gateway was ready.
- **Cause:** The kernel adds the [copy](whole-mark-rule-misses-output.md) after all rules of its priority. The copy
  of a rule with `not` skipped all of them.
- **Fix:** Copies of the leading rules of a priority have the preceding one, and the watcher restores their order.
  Copying the other rules too was rejected, because `ip rule delete` would match such a copy first, and so have no
  effect.
- **Cost:** No position is equivalent for a rule between others, for one with `not` beside others, or for a leading rule
  of the target of a `goto`. The set-up is then refused, or the router is unready, and the message gives the mask that
  needs no copy.
- **Tests:** `test_rules_for_a_whole_mark_keep_their_order` and
  `test_rule_for_a_whole_mark_without_an_equivalent_copy_is_refused` in `tests/tun/test_host_conditions.py`.
