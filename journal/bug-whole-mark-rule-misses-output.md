# A routing rule for a whole mark missed the router's output

- **Found by:** A developer (a model), while fixing the [first IPsec policy](bug-first-ipsec-policy-applies-late.md).
- **Symptom:** With `ip rule add fwmark 1 table 100`, delivered packets ignored table 100, and the gateway was ready.
- **Cause:** They have the gateway's mark bits while they are routed, and such a rule compares all 32 bits.
- **Fix:** The watcher keeps a copy of the rule that expects those bits. The copy of a rule with `not` skips that rule.
- **Cost and limits:** A change of such a rule reaches the router's output only through the watcher. A rule whose mask omits
  the gateway's bits needs no copy.
- **Order:** An independent tester (a model) showed that the kernel adds a copy after all rules of its priority. Copies of the
  leading rules of a priority now have the preceding one, and the watcher restores their order. No position is equivalent for a rule between
  others, for one with `not` beside others, or for a leading rule of the target of a `goto`. The set-up is then refused, or the router is
  unready, and the message gives the mask that needs no copy. Copying the other rules too was rejected, because `ip rule delete` would
  match such a copy first, and so have no effect.
- **Test:** The three tests with `whole_mark` in their names in `tests/tun/test_host_conditions.py`.
