# A sudden rise of traffic loses packets on long links (open)

- **Found by:** A developer (a model), who reran an independent tester's script for
  [a border's failure on full links](bug-rewind-overflows-sibling-links.md).
- **Symptom:** A member's traffic of 1,000-byte packets rises from 600 to 6,000 packets/s, which is 60% of its links to three
  borders. Round trips are 200 ms, and queues hold 20 ms. Six of six runs lost 87 to 4,163 of 252,000 packets, all from the second
  of the rise to that of the first border's stop, 4 s later. Most drops were `unacknowledged`. The later two stops lost nothing.
- **Cause:** Not traced. Commit bbc8850, which restricts when a sender follows a congestion report, made it much worse: it lost 293
  and 3,013 packets, and its parent 26 and 89. The small loss in the rise's first second is older: commit 1a1f8dc lost 45 packets in
  one of four runs. Undoing bbc8850 would bring back [a light member's loss](bug-one-sided-cap-loses-packets.md) of up to 0.7%.
- **Fix:** None has been tried.
- **Test:** None yet. `FullLinksTest` passes.
