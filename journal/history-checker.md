# Checking the promises from outside

## Problem

Unit tests and the simulation share the product's code, and so its mistakes. A router's counters are
its own testimony. The promises need a witness that sees only what clients see, under load.

## Decisions

**Packets identify themselves.** A packet is a constant template plus a sequence number and its
complement. A recorder needs no table of flows, so hosts record independently, and a changed byte
shows as a template that nobody sent. Deliveries are stored as runs of at most 0.1 s. With UDP
segmentation, one Python process sent and recorded 295,000 packets/s at 0.8 cores, so no second
generator in C++ was needed. `zanmere lab load` is faster, but links the product's code.

**Partitions use Unix groups.** All nodes of a lab share one address, and a client's port is unknown
until it connects. A TCP proxy would need other registered endpoints. So each node restarts in a group
of its own, and nftables marks its connections by the socket's group.

**Power loss uses ext4's shutdown call.** `SIGKILL` keeps the page cache, so it cannot show a missing
fsync. Each replica gets a loop-mounted file system, which is shut down without flushing its journal.

**Hosts share a seed, not a channel.** Every host computes the same fault plan and executes its part.

## The checker fails on broken builds

Each row is the 120 s run of `make test`.

| Build | Violations |
|---|---|
| Unchanged | None |
| The tag comparison always succeeds | P1: 4,064 (random tags, copied tags, duplicates). P2: 27 windows. |
| A lease lasts 150 s | P4: 1, a member accepted 24 s after its removal |
| `PRAGMA synchronous = OFF` | P3: 28 reads. P4: 1, a removed member revived. |

The lease is the weakest of the three: only a 35 s partition of a member exposes it, and a short run
has one.

## What went wrong

- A first run of the 1,000 replica cycles and of the 5-minute outage lost packets in all eleven labs
  at the same moments. The virtual machine had been suspended for 17 to 19 s, after which its wall
  clock stepped and its boot clock did not. Every router dropped as `clock_invalid` until its next
  lease reply, for up to 1.8 s. That is right, because its lease had in truth expired. On other
  machines the same tests lost nothing. Tests now report loss during such a step as inconclusive.
- On six machines, the host that ran the clients died sending 1,500-byte packets to another host's
  `inside` port, and its record was lost. The other five records (320 s, 11 border faults) showed 127
  of 2,972,840 packets lost and no violation of P2 or P5; they cannot show P1, P3 or P4.
  After the fix, two network namespaces with a 1,500-byte link ran 200 s without a violation.
- The only 30-minute run so far shared its cores with builds (load average 80 to 260 on 32 cores), and
  the machine was suspended three times. It had 509 node faults, 95 million spoofed packets, 316
  removals and 8,767 reads, with no violation of P1, P3 or P5 and no late removal. It failed P2: 592,298
  of 156 million packets were lost, at the suspensions and in six minutes in which the senders too
  stalled for seconds. The cause of each loss was not established, so P2 needs a run on idle cores.
- The checker blamed its own delays on the product. It reported three late joins for which it had sent
  no packet in the first 20 s, and a late recovery that it noticed 5 s after the router had logged it.
  It now measures to the last packet that was dropped, and to the last probe that failed.
- A 22-minute run gave no verdict. The read that fetches a new member's seeds reached no replica within
  the default 30 s, and the record was discarded. Injected outages last up to 35 s, so that read now
  waits 90 s. The run has not been repeated.
