# A join during a withdrawal was cut off

- **Found by:** It was a known limit. An independent tester (a model) of address administration reproduced it.
- **Symptom:** Both commands exited 0, and the member's packets were dropped.
- **Cause:** The region assigned addresses after it had answered that they were unused.
- **Fix:** Its leader delays such an addition until the withdrawal arrives, or for the 10 s after which the parent's
  question expires. A reservation in every log would cover all faults, but a dry run would then write to every registry.
- **Cost and limits:** An addition can wait 10 s after a dry run or a refused withdrawal above. The reservation is in
  the leader's memory, so it does not cover a change of leader or a grant that takes longer.
- **Test:** `test_addition_during_a_withdrawal_is_refused_or_kept` in `tests/life_cycle/test_other_members.py`.
