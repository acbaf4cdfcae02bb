# Flows that return to a capped border are lost (open)

- **Found by:** A developer (a model), on 2 of 100 new seeds of the path simulation.
- **Symptom:** A border's output to its member and its siblings [shares a cap](one-sided-cap-loses-packets.md) of 2 Mbit/s. The flows leave it, and
  return within 4 s. The two seeds then lost 360 and 3,737 packets.
- **Cause:** On the worse seed, the full queue dropped every probe to the siblings for 4 s. A border reports congestion only after losses to two
  participants that answer, so it reported none, and the previous hop moved no flows.
- **Not tried:** Counting silent siblings as congestion. A border whose siblings are dead would then cause a rewind whenever one of its links is lossy.
- **Test:** `CapOnOneSideOfABorderLosesNothing` on seed 7002, in `tests/failures/test_path_known_issues.py`.
