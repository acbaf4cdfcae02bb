# A resumed trial undid a parent's `prefix relax --announced`

- **Found by:** The simulation's check of completed commands.
- **Symptom:** A member's trial was suspended, and an alliance above made its addresses announced, with exit status 0.
  When the member's router returned, the addresses went on trial again.
- **Cause:** The command cancels the waiting trials of its own alliance and of those above, but not of those below.
- **Fix:** From version 4, the root records such addresses in `stopped_ranges`, and starts no trial for them until a new
  `--trial` request has announced them again.
- **Cost:** A trial for announced addresses sends one more request to the root.
- **Test:** `tests/life_cycle/test_relax_suspended_trial.py`.
