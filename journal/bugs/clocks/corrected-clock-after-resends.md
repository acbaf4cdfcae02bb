# Corrected clocks block delivery after earlier resends

- **Found by:** An independent tester (a model), testing the fixes of the clock reference.
- **Symptom:** All clocks were 32 s ahead on a link with 1% loss. When the corrected clocks reached that time again, the receiver
  dropped 42 to 48% of the new packets as expired.
- **Cause:** The duplicate filter remembers each expired time slot that had a resend, and refuses that slot's first
  transmissions. Beyond 32 such slots, it also refuses the time between them.
- **Fix:** The filter forgets a slot 9 s of boot time after its first packet. A datagram from before the step cannot use that for a
  second delivery, because it precedes its stream's [response to a challenge](replay-after-restart-and-clock-step.md).
- **Cost:** Until [the root](../upgrade/replay-during-activation.md) has activated protocol version 4, some hops challenge nobody, so the filter
  [keeps its slots](../upgrade/replay-before-activation.md) and those packets are still dropped.
- **Test:** `tests/failures/test_corrected_clock_after_resends.py`, `DuplicateFilterTest`.
