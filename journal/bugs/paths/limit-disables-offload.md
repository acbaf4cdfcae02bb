# A border with a rate limit dropped packets for good beside idle siblings

**Found by.** An independent tester (a model) of paths and congestion.

**Symptom.** Three borders had links of 4, 20 and 20 Mbit/s to a member. After a burst of 6 s, the first dropped 16% of a
traffic of 21 Mbit/s as `overload`, without end. With equal links and one nearer border, 51% was dropped without any burst.

**Cause.** The previous hop does not see an onward link, so only relays to siblings relieve it. A limit disabled those, because the
siblings may share the bottleneck. The border's part of the flows then sustained the limit.

**Fix.** `ExcessOffloader` relays refused packets at a rate for each sibling, which rises by a quarter in each interval of the limiter.
It stops rising while that sibling relays packets itself. It halves while the direct deliveries are 15% below their peak, which shows
a shared bottleneck. Ending the limit instead, or relaying all excess at once, would restart the siblings' limits again and again,
and light members lose packets at each start.

**Cost.** Relayed packets can overtake others of their flow. A limited border relays 20 samples per second.

**Tests.** `UnequalLinksTest` in the path simulation. `IsolationTest` has the shared bottlenecks.
