# A join during a withdrawal was cut off

- **Found by:** It was a known limit. An independent tester (a model) of address administration reproduced it.
- **Symptom:** Both commands exited 0, and the member's packets were dropped.
- **Cause:** The region assigned addresses after it had answered that they were unused. The
  [opposite order](../registry/join-commits-after-usage-reply.md) had the same effect.
- **Fix:** Before the leader answers, it reserves unused addresses, and
  delays their assignment. The reservation ends with the withdrawal, or with a read of the parent at least 10 s after
  the question. An alliance that cannot read its parent renews the reservations of its children. From protocol version
  4, the reservation is in the log. A leader answers no child's read while it is writing such a withdrawal.
- **Cost and limits:** After a dry run or a refused withdrawal above, an addition of those addresses waits for 10 s, and
  for as long as an alliance above is unreachable if its outage began in that time. The question adds two entries to the
  logs below. A child's commands that read the parent wait for that write too.
- **Tests:** `life_cycle/test_join_during_withdrawal.py`, and `test_addition_during_a_withdrawal_is_refused_or_kept`.
