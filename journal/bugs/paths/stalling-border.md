# A border failed while it held packets beyond its retention time

**Found by.** The developers (models) had recorded it. An independent tester (a model) of packet histories reproduced
it.

**Symptom.** A starved border that failed soon after a member's router lost up to 28 packets.

**Cause.** The retention time was at most 480 ms, but a starved border resends after 750 ms. It also covered only the
first resend, and a sender counted it from when it read the acknowledgement. A packet that is lost twice just before its
border dies was therefore lost. That probably explains the single lost packet in one run of
`test_failed_borders_and_lossy_links_lose_nothing_after_a_router_failure`, which could not be repeated.

**Fix.** The time covers the border's oldest unacknowledged datagram and each resend, up to 1,020 ms. A sender adds the
time for which the acknowledgement may have waited.

**Cost.** Senders retain and rewind up to 1 s of traffic for a border with repeated losses. Senders of release 0.3.0
still stop at 480 ms.

**Tests.** `RewindTest.RetentionCoversTheTimeoutOfAStarvedBorder` and
`RewindTest.RetentionCoversAPacketWhoseResendIsLostToo`.
