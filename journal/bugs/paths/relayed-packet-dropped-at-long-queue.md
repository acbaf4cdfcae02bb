# A relayed packet was dropped although a sibling had capacity

**Found by.** A developer (a model), in the path simulation on seeds outside CI's.

**Symptom.** Two of three borders had slow links with long queues. Three packets were dropped as `overload`.

**Cause.** One slow border relayed them to the other, which was at its bound on the queue, and may not relay a packet again at once.

**Fix.** Before a limit starts, a relayed packet is sent despite that bound. If it is lost, its resend goes to a sibling.

**Cost.** None measured.

**Tests.** `LinkCutTest.RelayedPacketsPassASiblingWithALongQueue`.
