# Batching a stream of new blocks

## Problem

Each new block changes the protected set, and so became a revision at every router. A lab of 100 members
showed 1.2 ms of CPU per block for a member router, 3.3 ms for a regional border and 5.4 ms for a regional
replica. For 3,000 members that is 5 core-seconds per block, or 50 cores at 10 blocks per second.

## Options

| Option | Assessment |
|---|---|
| Cheaper revisions | The budget is 150 µs per router and block, about the cost of verifying one signature. |
| A token bucket for grants | Slows one client's consecutive commands once its burst is used. |
| One unsettled grant at a time | Bounds the queue, but keeps the machine saturated. |
| Wait only if a grant arrives before the previous one has settled, and then until the stream pauses | **Built.** A single client never waits, and clients that wait for each other make the stream pause. |

Only the last was built. A withdrawal and a grant for which a local request waits are applied at once.

## Result

3,000 members on 8 cores, 10 blocks per second. No run had an election, a lost lease or a lost packet.

| Longest interval | Duration | Packets per second requested | Cores used by nodes | Command, median and longest |
|---|---|---|---|---|
| 3 s | 300 s | 2,000 | 6.8 | 3.4 s, 7.9 s |
| 5 s | 200 s | 5,000, of which the generator sent about 3,700 | 6.9 | 5.0 s, 10.1 s |

Without packets the two intervals used 5.5 and 5.3 cores, of which 1.65 and 1.9 were the idle cost. The
gain is smaller than the ratio of the intervals, because a member router still installed a revision every
3 s.

## The cost of one grant in a large table

With 726,973 prefixes in one region, a new block cost the leaders of the three levels 58, 120 and 57 ms of
CPU on a loaded machine. A third of that converted all prefixes of the child to ranges, and another third
encoded and digested whole address sets for the grant's signature. Both now reuse the chunks of the previous
value, which leaves 17, 27 and 18 ms. A sixth of the remainder compares the parent's copy of a set with the
child's, which share no chunks.
