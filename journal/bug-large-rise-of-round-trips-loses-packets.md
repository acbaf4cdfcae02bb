# A large rise of the round trips loses packets under load (open)

- **Found by:** A developer (a model), in the path simulation.
- **Symptom:** Three borders send 2,700 packets/s to three others, over links that are 60% used. All round trips rise from 20 to 240 ms.
  Eleven of 12 seeds then lose 2 to 188 packets, as `expired_timestamp` or `unacknowledged`. A rise to 140 ms loses none.
- **Cause:** Not traced yet.
- **Test:** `LinkChangeTest.DISABLED_LargeRiseOfRoundTripsUnderLoadLosesNothing`, in `tests/failures/test_path_known_issues.py`.
