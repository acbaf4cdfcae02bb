# A light member loses packets until a rate limit starts

**Found by.** A developer (a model), with `bench.congestion overloaded-border`.

**Symptom.** One member starts to send twice the capacity. A light member loses up to 18% of its packets in the first 5 s. In the
simulation, it loses some in 18 of 19 kinds of overload.

**Cause.** For 1 to 4 s, the bottleneck drops the packets of all members alike, and the light member's resends meet the same loss. The limit waits that
long so that the sender with the heaviest member starts first, and so that a failure's backlog starts none.

**Not tried.** An earlier start would drop packets as `overload` in stalls and failovers, which lose none today. Senders cannot compare their
members with each other without a report from the overloaded router.

**Tests.** `tests/failures/test_path_known_issues.py`.

The [rate controller](../../design/rate-control.md) has replaced the limiter, and with it the light member loses nothing at a single bottleneck.
