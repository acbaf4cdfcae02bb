# Corrected clocks block delivery after earlier resends (open)

- **Found by:** An independent tester (a model), testing the fixes of the clock reference.
- **Symptom:** All clocks were 32 s ahead on a link with 1% loss. When the corrected clocks reached that time again, the receiver
  dropped 42 to 48% of the new packets as expired.
- **Cause (by reading):** The duplicate filter remembers each expired time slot that had a resend, and refuses that slot's first
  transmissions. Beyond 32 such slots, it also refuses the time between them.
- **Not tried yet:** Expiring those slots by boot time.
- **Test:** `tests/failures/test_corrected_clock_after_resends.py`, expected to fail.
