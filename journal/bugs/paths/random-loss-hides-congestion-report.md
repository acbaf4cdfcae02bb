# Random loss kept flows on a capped border

- **Found by:** An independent tester (a model) of the fixes to paths.
- **Symptom:** The hop before an alliance lost 0.7% to 2% at random, and one border's link to its member and its siblings was capped at 2 Mbit/s.
  About 20% of the packets were lost for as long as the cap lasted.
- **Cause:** The [first rule](load-step-loses-packets.md) for following a congestion report required a sibling with a higher weight, but such loss
  clears all weights. That was a regression. From 1% loss on, an older rule also discarded the report.
- **Fix:** A sender follows a report while another router has not reported congestion for 4 s, and loses under 15%. It discards a report only from 10% loss on.
- **Cost:** None measured.
- **Test:** `CapBehindLossyHopTest`. At 2% and 5% loss, it failed in 14 of 16 runs with the bound of 1%.
