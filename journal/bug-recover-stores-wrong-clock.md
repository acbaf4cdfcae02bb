# A recovery stored its host's wrong clock

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** After a recovery on a host whose clock was two days ahead, every change was refused as a possible replay.
- **Cause:** Requests that were signed before the recovery are invalid, and the command took that time from the local clock.
- **Fix:** It takes the median of the attesting witnesses' clocks.
- **Open:** A forced recovery that no witness answers has only the local clock. Taking the first leader's clock instead would
  let one faulty replica replay old requests. A second recovery with a correct clock ends the refusals.
- **Test:** `test_recovery_on_a_host_whose_clock_is_ahead_blocks_no_change`. Its case without witnesses is expected to fail.
