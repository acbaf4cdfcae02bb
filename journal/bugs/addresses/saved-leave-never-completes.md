# A saved leave never completed

- **Found by:** Independent testers (models) of address administration and of recorded histories.
- **Symptom:** After exit 3 with `saved`, the member stayed active and announced.
- **Cause:** The client never sent the second request.
- **Fix:** The registry performs the steps by itself. Before version 4, the command reports `unknown` and asks for a
  repetition.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `test_saved_leave_completes_by_itself` in `tests/life_cycle/test_leave.py`.
