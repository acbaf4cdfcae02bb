# Running the whole federation

The question was which costs grow with the federation. Unless stated, figures are for 3,000 real
networks (3,393 processes), one run each.

## What grew, and what was done

| Problem | Evidence | Change | Result |
|---|---|---|---|
| Creating keys | 8.9 s, with 90 s of CPU, 88% of it in the read-write locks of OpenSSL | One thread, and no reading back | 3.7 s, with 4.3 s of CPU |
| Starting processes | 56 s on a busy machine: each `fork` waited for its child's `exec` | One error pipe, read once | All of `lab up` in 13 s, but on a quiet machine, so the gain is not isolated |
| Forking with 420,000 prefixes | 114 s in the kernel, at a load average of 200 | `malloc_trim` first | Not measured |
| Idle CPU | 4.8 of 32 cores: replicas 1.7, borders 1.6, members 1.5. A regional replica handled 75 messages/s. | Slower idle probes; lease renewals served in rounds | 35 messages/s and 1.1 of 32 cores. The changes were not measured apart. |
| A new prefix | Each router receives about 360 bytes but rebuilds everything | None | See below |

Parallel key generation was a wrong guess. So was a fixed ephemeral port range: on a machine whose
range starts at 16384, sending sockets took the ports of nodes that had not started yet.

## Open: new address space at 30,000 members

The lab started within 47 s on 160 cores. Four concurrent `prefix add` at the root then made all
33,963 processes handle states of 758 KiB and more, repeatedly. Load averages reached 90 on 4 cores,
a sampled member lost its lease within 15 s, and the root passed 80 terms. After 4 minutes it had
not recovered. That reconnections and elections sustain the overload is a guess; the profile timed
out. Routers on their own machines would not compete like this, but the cost per change at the root
would remain. The remedy to try is to apply deltas to the protected set and its table in place.

## Open: failover between sites

Two real faults gave 1,100 to 2,200 failovers per top-level border and 2% reordering. Destroying a
machine lost 364 packets of 20,000 per second, three times the budget of a minute.

## A false alarm

The first run on 60 machines reported 123,867 spoofed deliveries. The flood replays validly tagged
datagrams whose first copy must arrive, and every host numbered those from 0, so a sink took two
hosts' first copies for a replay. With numbers interleaved by host, the same routers, seed and rates
gave 0 in 42 million. The first run, which had the destroyed machine, says nothing about spoofing.

One measurement of portable prefixes and restart on 32 cores overlapped a second federation by
mistake (1.3 s median, 3.5 s worst; 28 s) and is not published.
