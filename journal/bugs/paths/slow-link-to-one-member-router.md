# A slow link into one of a member's routers lost packets (partly open)

- **Found by:** An independent tester (a model) of paths and upgrades.
- **Symptom:** A member had two routers, and got 4,000 packets/s. A cap of 2 Mbit/s on the link into one of them lost 1,226 to 1,512 packets,
  although the other had unlimited capacity. Starting a router behind a link of 5 Mbit/s lost 360 to 658. Release 0.3.0 lost packets too.
- **Cause:** New flows left the slow router, but all resends stayed with it while it was as healthy as its sibling.
  A copy for the sibling must also pass the slow router. If the siblings' datagrams shared the slow link, such copies expired in its queue, or a rate limit dropped them.
- **Fix:** A resend goes to the other router if only the first loses over 15%. No rate limit drops a copy between a member's routers. A router skips a
  congested sibling when the packet's stamp would expire before the next timeout. Skipping any sibling at that age was tried, and duplicated rewound packets at 3% random loss.
- **Cost:** The slow router counts as cut off from its siblings, so some packets arrive twice, as before.
- **Open:** With 2 Mbit/s and a queue of 500 ms that the siblings' datagrams share, 11 of 64 seeds lose 6 to 270 packets. Eight seeds lost 3,799 together before.
- **Tests:** `SlowMemberLinkTest`. The open case is in `tests/failures/test_path_known_issues.py`.
