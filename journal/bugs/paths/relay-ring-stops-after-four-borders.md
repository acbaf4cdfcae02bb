# A relayed packet visited at most four borders

**Found by.** An independent tester (a model) of recovery.

**Symptom.** With four of six borders cut off from a member, 35% of its packets were lost.

**Cause.** The relay count has two bits, and counted each hop.

**Fix.** With over three borders, it counts the first hop and each pass of a position that the stamp selects.

**Cost.** A packet that no border can send passes the ring 1.5 times on average.

**Tests.** `BorderCutTest.RelayReachesTheConnectedBorders`.
