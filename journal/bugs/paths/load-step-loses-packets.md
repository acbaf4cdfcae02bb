# A sudden rise of traffic lost packets after a rise of the round trips

- **Found by:** A developer (a model), who reran an independent tester's script for
  [a border's failure on full links](rewind-overflows-sibling-links.md).
- **Symptom:** All round trips rose from under 1 ms to 200 ms. Two seconds later, a member's traffic rose from 600 to 6,000 packets/s,
  which is 60% of its links to three borders. Six of six runs lost 87 to 4,163 packets in the next 4 s, most as `unacknowledged`.
- **Cause:** The first packets on the longer paths timed out, so all three borders reported congestion. The member ignored the report of
  the one border to which its own packets had timed out too, a [rule](one-sided-cap-loses-packets.md) of commit bbc8850. It followed the
  other two reports, and sent every flow through that one border.
- **Fix:** A sender follows a report only while another router has no heavy loss, and has not reported congestion itself, even in an ignored report.
  The same runs had a [smaller loss](longer-path-taken-for-a-queue.md) with another cause.
- **Cost:** A congested border keeps more of its flows while the links to all of its siblings lose over 15% too.
- **Test:** `LoadStepTest`. Its cases at 200 ms failed in 22 of 24 runs before the two fixes, and in none after them.
