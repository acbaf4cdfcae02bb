# A sudden rise of traffic loses packets on long links (open)

- **Found by:** A developer (a model), who reran an independent tester's script for
  [a border's failure on full links](bug-rewind-overflows-sibling-links.md).
- **Symptom:** A member's traffic of 1,000-byte packets rises from 600 to 6,000 packets/s, which is 60% of its links to three
  borders. Round trips are 200 ms, and queues hold 20 ms. Six of six runs lost 87 to 4,163 of 252,000 packets, all from the second
  of the rise to that of the first border's stop, 4 s later. Most drops were `unacknowledged`. The later two stops lost nothing.
- **Cause:** Not traced. It is a regression: commit 1a1f8dc lost nothing in three runs and 45 packets in a fourth. Commits 55970cc,
  fb03330, 4086a5d, 8cf03e9 and bbc8850 have since changed rewinds, the MTU search, the rate limit and resends.
- **Fix:** None has been tried.
- **Test:** None yet. `FullLinksTest` passes.
