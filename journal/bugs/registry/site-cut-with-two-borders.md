# A cut between two sites lost half of the traffic

**Found by.** An independent tester (a model) of recovery.

**Symptom.** Two of three borders were cut off from the third and from the member. They dropped their packets as
`peer_unreachable`, although the sender reached the third.

**Cause.** A border returned a packet only if no sibling was ready, and a packet was returned only once.

**Fix.** A border returns a packet if any sibling is down and a relay has not helped. The previous hop remembers which
borders each packet has visited, and tries all others. A first version passed the whole ring before each return, which
took over 27 hops among four borders.

**Cost.** While a border is down, the traffic for a dead member crosses the previous hop's links once per remaining
border.

**Tests.** `BorderCutTest.CutBetweenTwoSitesLosesNothing`, and `CutCombinationTest`, which enumerates the cuts of nine
links.
