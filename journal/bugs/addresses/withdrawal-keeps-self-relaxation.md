# A withdrawal kept a member's own relaxation

- **Found by:** An independent tester (a model) that attacked the fixes of address administration.
- **Symptom:** After `prefix remove` and `member remove`, the member's untagged packets were still delivered.
- **Cause:** Only the removal enforced the addresses again, and the member no longer held them.
- **Fix:** A withdrawal enforces them too.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `tests/life_cycle/test_withdrawal_before_expulsion.py`.
