# A cap on one side of a border lost packets for seconds

**Found by.** An independent tester (a model) of paths and congestion. Release 0.3.0 passed the tester's case.

**Symptom.** One border's output to its members and siblings was capped at 2 Mbit/s, and its senders were 80 ms away. About 1,000 of
90,000 packets were lost in 5 s.

**Causes.** The senders ignored the border's report of congestion, because they had shed flows from all borders in the previous 20 s.
The shedder then replaces the weights, but does not see that link. The border also sent its resends and relays into the same full
queue, although the way back to its senders was free.

**Fix.** For 4 s after such a report, the weight applies, and shed flows prefer the other borders. A congested border returns a packet
to the previous hop at its second loss.

**Regression (open in part).** In `bench.congestion overloaded-link --hop later --borders 3 --workers 2`, the light member then lost 0.03%, 0.2%, 0% and 0.7%
after the first 5 s, against nothing in three earlier runs. A full link into a border loses its acknowledgements, so it probably reported congestion too.
A report now counts only while the sender's own link to the border loses [under 10%](random-loss-hides-congestion-report.md), and a return needs reported losses. Three runs then lost 0.05%, 0% and 0%.
The rest is untraced. The relays of excess packets and the limiter's estimate of random loss changed at the same time.
With the final rule, three of four runs lost nothing after the first 5 s. The other, on a host with busy CPUs, lost 1.1%.

**Tests.** `LinkChangeTest.CapOnOneSideOfABorderLosesNothing`. `test_light_member_loses_nothing_behind_three_overloaded_links` is expected to fail.
