# Equal-cost paths with unequal delays lost packets as replays

Found by an independent tester (a model).

**Symptom.** At 200,000 datagrams/s, two paths whose delays differed by 50 ms lost 27%. At 2 Mpps, 4 ms suffice.

**Cause.** All source ports of a channel share one stream, whose replay window had 8,128 datagrams at any rate.

**Options.**

| Option | Result |
|---|---|
| One stream for each source port, as for [traffic classes](delayed-class-dropped-as-replay.md) | Not built. 8 ports with 15 classes exceed the limit of 32 streams, and each port needs its own acknowledgements. |
| A fixed window of a second at 2 Mpps | Not built. It takes 256 KiB for each of a border's thousands of streams. |
| A window that grows with the rate | Chosen. Only the receiver changes, so it needs no protocol version. |

**Fix.** At each acknowledgement, the window is sized to four times the datagrams of the last 250 to 500 ms. It follows the count and
not the sequence numbers, which a peer could inflate for free. It grows before any reordering shows, because a sequence number that
it has passed can never be accepted. The highest block now lies in the stream's own cache lines, and the earlier ones on the heap.

An acknowledgement that reached back to the slowest path would need 27 datagrams at 2 Mpps and 50 ms. `LateBlocks` therefore lists the blocks that
have changed far below the highest one, and four successive acknowledgements report them in records of their own.

**Result.** Four runs of 4 million packets on dedicated CPUs lost nothing, and resent 744 to 2,695 packets needlessly. One further run, which shared
its four CPUs with compilers, lost 0.96%. Its counters were not kept, so the cause is unknown.

**Left.** The sender has one timeout for all ports, so a path that is slower by more than its margin causes resends. `ClassStreams` is now
needed only towards receivers of release 0.4.0, and can go with version 4.

**Tests.** `DatagramLimitsTest.AcceptsAndAcknowledgesPathsWithUnequalDelays`, `ReplayWindowTest`.
