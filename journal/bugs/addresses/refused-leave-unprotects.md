# A refused leave ended a member's protection

- **Found by:** Independent testers (models) of address administration and of recorded histories.
- **Symptom:** `member leave` exited 1 for a child alliance, or for the receiver of a transfer. Its addresses stayed
  announced, and 200 of 200 spoofed packets were delivered.
- **Cause:** The command sent two requests, and only the second was validated as a departure.
- **Fix:** The leave is one request, `StartDeparture`, which is validated before any stage changes. Before version 4,
  the command makes the same checks before its first request.
- **Cost and limits:** A leaving member's stage cannot be changed in its own alliance, so only `member remove`
  interrupts a leave.
- **Test:** `test_refused_leave_changes_nothing` and its variant before the activation in
  `tests/life_cycle/test_leave.py`.
