# A replay was delivered while only a part of the federation had activated

- **Found by:** An independent tester (a model) of the packet path. No release had the bug.
- **Symptom:** A region had activated version 4, and its parent had not. A datagram to one of its borders was withheld, and the resent
  copy was delivered. After all clocks had stepped back, the original was delivered too.
- **Cause:** The member's router [forgot its time slots](replay-before-activation.md) once its own alliance challenged streams. The
  border challenged nobody on its upper side, and tagged the old packet anew.
- **Fix:** The router keeps its slots until the root has activated, and so every alliance. Each grant says whether an alliance above the
  parent has not.
- **Cost:** The [loss after corrected clocks](../clocks/corrected-clock-after-resends.md) lasts until then too.
- **Tests:** `upgrade/test_replay_during_activation.py`, `ActivationOrderTest`.
