# A request from a clock that was ahead locked its key out

- **Found by:** A developer (a model), who reproduced a suspicion from reading the code.
- **Symptom:** An administrator made one change while its clock was 20 h ahead. After 1,024 further changes by anyone, its requests
  were refused as possible replays until that time.
- **Cause:** Of older requests, the registry keeps only each key's latest signing time, and refuses everything before it.
- **Fix:** The request then [names a certified revision](../recovery/recover-stores-wrong-clock.md). If that is fewer than 1,024 revisions
  old, the registry still knows every request since, and needs no clock.
- **Cost:** None beyond that of the linked fix. It needs protocol version 4.
- **Tests:** `test_request_from_a_clock_that_was_ahead_does_not_lock_its_key_out`,
  `ProposalTest.RequestThatNamesARevisionIsNeverSavedAgain`.
