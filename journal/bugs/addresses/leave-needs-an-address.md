# A member without addresses could not leave

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** `member leave` exited 1 with "owns no address".
- **Cause:** The first request was a change of stage, which needs an address.
- **Fix:** `StartDeparture` needs none. Before version 4, the command omits that request.
- **Cost and limits:** None.
- **Test:** `test_member_without_addresses_leaves` in `tests/life_cycle/test_leave.py`.
