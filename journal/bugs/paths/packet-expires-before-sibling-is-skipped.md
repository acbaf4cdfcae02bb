# A packet expires before a failed sibling is skipped (open)

- **Found by:** A developer (a model), on 1 of 400 new schedules of random faults in the path simulation.
- **Symptom:** The clock of one of a member's routers stepped by 60 s while an earlier hop had a narrow path. Nine packets expired at its sibling.
- **Cause:** The packets reached the sibling 1.3 s old by its clock, which was about 800 ms ahead of the first router's. They had to pass the failed router.
  The timeout for that router had grown to 950 ms, and confirming its failure took another second. Stamps last 3 s.
- **Tried:** Skipping a sibling for every old packet that it has not acknowledged. Most old packets are rewound copies of delivered ones, so 3% random loss then caused
  duplicates in over a third of the runs.
- **Test:** `RandomFaultsTest.LoseNothing/2` on seed 7080, in `tests/failures/test_path_known_issues.py`.
