# Elections on slow disks and starved machines

## Problem

With 2 s per sync on all replicas, no change completed in 45 s, and the term rose by 21. Applying a full
routing table caused an election. Each router of a starved registry opened up to five connections.

## Options

| Option | Assessment |
|---|---|
| A longer fixed timeout | Slows the replacement of every dead leader. |
| Double the timeout after each failed term | Converges, but only after several elections, and again whenever it has decayed. A lease renewal would still wait for three syncs. |
| Write on a separate thread | **Built.** Disks no longer affect heartbeats or leases. It does not help with CPU time, and a vote still takes two writes. |
| Derive timeouts from measured delays | **Built**, for what remains. |

The first two were rejected on paper. Every consensus message now carries the sender's longest recent
stall and write, with a half-life of 10 s. A follower uses only its leader's figure, so a paused follower
does not slow a failover. The time in which a replica itself was stalled counts toward none of its
timeouts. A large request is announced before it is decoded, because the first stall cannot be measured
in advance. A first stall without warning still looks like a death and costs one election.

| `seed rotate` | Before | After |
|---|---|---|
| After the leader is killed, fast disks, 30 runs | 1.17 to 2.00 s, median 1.98 | 1.18 to 2.01 s, median 1.60 |
| 2 s per sync, 12 in a row | none completes | 4 to 12 s, no election |
| 2 s per sync, after the leader is killed | not tried | 30 s |

The client retries every 400 ms, so the medians differ by one retry. The 2026 table of 726,973 prefixes is
applied in 7 s on a loaded machine, with no election at any level.

## What background writes put at risk

libraft is still told at once that each write is durable. Its own asynchronous mode does not cover
votes, so messages would have had to wait for writes anyway.

- Its commit index counts the leader's unwritten entries. The engine exposes only what is on two disks,
  and only up to an entry of the same term.
- The leader sends entries before it has written them. If it reported only its durable position to a
  restarted follower, that follower could forget an acknowledgement that the leader counts a moment later.
  The restart gate therefore gets the last position that was sent.
- A leader whose disk hangs keeps sending heartbeats. Its two followers now commit without it, and after
  30 s it falls silent.

Each has a directed test that fails without the precaution. The random schedules also run with delayed
writes, which a restart loses.

## Findings in libraft's source

| Behaviour | Consequence | Workaround |
|---|---|---|
| A follower that misses one heartbeat is put in the probe state, where every heartbeat repeats all unacknowledged entries. | A busy follower got a large entry three times a second. | More than 64 KiB is repeated only after a rejection. |
| A candidate whose election fails starts the next without a pre-vote. | Its term rises for as long as it is alone, and it deposes the leader on its return. | It returns to the pre-vote. |
| Setting the election timeout draws a new random value. | A timeout that changes continuously would tend to its minimum. | Timeouts change in steps of 500 ms. |
| A follower keeps its leader's identity when a vote request raises its term. | It can name the old leader for one timeout. | None: clients ask every replica. |

## Standby connections

Staggering the new connections, or opening only a quorum of them, would have saved one of four. Routers now
keep all of them open, and send nothing until they need one; TCP's keepalive removes dead ones. With 3,000
members on 8 cores this raised idle CPU from 1.65 to 1.91 cores, and `lab up` took 31 s instead of 34. A
pause of all three replicas for 16 s now causes no handshake.
