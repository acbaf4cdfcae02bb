# An outdated round trip sent all traffic through one border

**Found by.** An independent tester (a model) of recovery.

**Symptom.** After all round trips between two regions rose by 20 ms, two borders took a detour through the third, and
lost half of the packets.

**Cause.** Routers that only receive have few samples, so their min_rtt rose after a minute. The sender compared that
report with its own fresh value. Loss beyond the sibling never ended a detour.

**Fix.** A report uses only samples of the last 1.5 s, and a router probes the candidates while it receives packets. The
sender adds any rise of its own min_rtt since the report. A detour ends for 20 s when its sibling relays a packet back.

**Cost.** Up to three probes per second to each nearer sibling of a sender.

**Tests.** `EqualRiseTest` and `LinkChangeTest.ShorterDetourWithoutTheCapacityLosesNothing`.
