# Transferring large states

## Problem

An update was one message, which each connection copied. On separate hosts, a cold start of 10,000 members lost 95% of the packets
for 45 s, and one of 30,000 members queued 91 GB where 33 GB suffice. A node asked a second source after 1 s without input or 7 s in
all, and nothing cancelled the first. A connection that failed lost the whole transfer. The same message also
[ended leases on a lossy path](../bugs/registry/lossy-control-path.md).

## What a lease can wait for

A lease reply counts only once the router has the revision that it names. No transport can change that: a lease on an older revision
would have to delay settlement, so one slow link would delay every join, or else that router would pass spoofed packets from the new
addresses. A router therefore needs each update within about 12 s, and the remedy is fewer bytes and no second copy.

What no longer waits is the reply itself, and everything else on the connection: attestations, the leader's queries, and the renewals
from which the leader concludes that a witness runs.

## Fewer bytes

Zstandard saw 5 to 32 bytes per element, nearly all of them the address's high bits. An update now has each element's alignment, size and distance
from its predecessor, in one column each (`node_columns.h`). A range that equals a prefix has the same entries, so the compressor finds
the lists that repeat another. Digests and files are unchanged, because the receiver restores the earlier encoding before it verifies anything.

| Update; one run each | Before (kB) | Columns | Encoding (ms), before and after | Decoding |
|---|---|---|---|---|
| 200,000 random /24 and /48 prefixes | 2,238 | 530 | 19, 14 | 28, 38 |
| A whole root with the 440,239 prefixes of the 3,000 largest networks | 3,852 | 890 | 30, 31 | 47, 67 |
| 1,000 scattered new prefixes in that root | 79 | 85 | 5, 8 | 6, 10 |

The last row is mostly digests of changed nodes. The receiver could compute those, at the price of digesting each node twice. That is not built.

## The unit of a transfer

| Option | Result |
|---|---|
| One large message at a time per server, and longer timeouts | A prototype halved the cold start below. A slow client then blocks all others, and a dead source costs 20 s. |
| The receiver requests the Merkle nodes that it lacks, by digest | Not built. It survives any change of revision, but needs a round trip per level, and cannot compress against the replaced nodes. The last row above would take 160 kB, and 32 bytes of request per node. |
| A connection of its own for each transfer | Not built. It adds handshakes exactly when servers are overloaded, and a member router accepts no connection. |
| Chunks of 16 KiB of the compressed update, with their digests in the offer | Chosen. Deltas and whole states take one path, also for an alliance whose participants alone are large. |

The chunks depend only on the base and the target, so they omit the certificate, whose signatures differ between servers. Any server with both
states in its history derives the same chunks, and keeps one copy for all clients until 30 s after the last request.

- **The receiver** requests as many chunks as arrived in the last 250 ms, and one more. That bounds the queue before a lease reply without knowing the link.
- **The source** is the peer that made the offer. After 1 s, the other servers share the remaining chunks, over the connections that the node keeps on standby anyway.
  That one rule replaces a dead source, resumes after a failed connection, unloads a leader, and multiplies the congestion window on a lossy path.
- **A server** has at most 2 MiB unacknowledged, and half of that for one key. Borders and child registries go 500 ms ahead of members. A chunk stops
  counting after 500 ms. A fixed number of concurrent transfers was rejected, because four slow members would end everybody else's lease.
- **A false offer** has a valid certificate, and digests that no correct server confirms. A server that refuses those chunks gets a transfer of its own offer.

Both ends must run 0.5.0. No activation is needed, because the client's `Watch` names its release.

## What the simulation found

| First design | Fault | Rule now |
|---|---|---|
| A session keeps only its last lease reply | Replies overtake chunks, so a router that is always one revision behind would never renew. This one was found by reading. | It keeps the replies of one lease. |
| A source is stalled after 1 s of silence | On a slow link every source is, and up to 4 of 23 chunks arrived twice. | The timeout grows with the time per chunk of the source that would repeat the request. |
| Each source has a window of its own | Sources that share a slow link deliver in bursts, and each measures the whole link. The queue grew to 1.9 s, and 16 of 56 chunks arrived twice. | The sum of the windows has the same limit. |
| Any server that refuses the chunks may start a second transfer after 7 s | A witness with a short history always refuses. After an outage, the router got 74 chunks of 35. | Its offer waits 2 s, and for as long as two hosts deliver. |
| The first offer of a replica wins | A whole state of 47 chunks from a witness beat a delta of 8. | A delta outranks a whole state. |

## A cold start on one machine

The lab has 80 members with 440,239 real prefixes in four regions: 119 processes on 4 CPUs. All of them share one limit of 100 Mbit/s, which
stands for a federation's links. `bench.scale.cold_start` takes one copy to be what one node of each kind receives when it starts alone.
Each column is one run on a busy machine. The cells have the seconds until half, 90% and all of the nodes were ready.

| | Release 0.4.0 | Now |
|---|---|---|
| Replicas, 21 | At most 2.1 | At most 2.7 |
| Members, 80 | 66.4, 81.7, 84.9 | 9.4, 10.2, 10.3 |
| Regional borders, 12 | 97.5, 99.6, 100.2 | 9.3, 10.3, 10.4 |
| Top-level borders, 6 | 99.7, 101.1, 101.2 | 5.9, 10.5, 10.6 |
| One copy of each state (MB) | 307.8 | 74.7 |
| Received (MB), and in copies | 965.6, 3.14 | 76.2, 1.02 |
| On the link, with TLS, TCP and resends (MB) | 1,212 | 97.0 |
| The limit: one copy at the link's rate (s) | 24.6 | 6.0 |
| The last node, over that limit | 4.1 | 1.8 |
| The link was busy | 96% | 73% |
| The CPUs were busy | 70% | 95% |

Timed from the start of `lab up`, three more runs took 13, 13 and 11 s and put 91, 90 and 101 MB on the link. A further run of 0.4.0 took 104 s and 1,241 MB.
In a fifth run of the new code, the last members were ready only after 12.9 s, and 3.4 s after the last border.

The columns alone divide the bytes by 4.1, and the chunks by 3.1. Segments of 536 bytes, their acknowledgements and the handshakes add 27% on the link, so the link itself carries
1.3 copies. The start now waits for the CPUs and the link together. The last nodes are under 0.5 s behind the 90%, and why they were last was not traced.

**The priority of borders is not measured here.** It applies only at a server whose own 2 MiB are in flight, and this lab's limit is shared by all
servers. Only `ChunkServiceTest` shows it.

## On separate hosts

[10,000 and 30,000 members start](separate-hosts.md#cold-start) in 17 to 27 s, and wait for their hosts' CPUs. Borders do not always finish first there. These questions remain:

1. Does the limit of 2 MiB keep a leader's heartbeats on time when its own link is the bottleneck?
2. Under cold-start load, every transfer exceeds 1 s and uses all servers. Does that cost more encodings on the borders than it saves at the leader?
3. A child's replica does not store its parent's state, and fetches it after each start. That was 18% of the bytes above. Is storing it worth a format?
4. Does the [fallback](fallback.md) end an overload whose cause is a network that drops packets, and not only late processes?

## Limits

- A transfer starts again if every server has lost its two states, for example because all have restarted and the revision has changed.
- Servers with different versions of Zstandard may derive different chunks. They then refuse each other's, and only the first source serves.
- The limit of 2 MiB also bounds a server to 14 MB/s at a round trip of 150 ms.
- A snapshot between replicas, a listing and a backup are still one message each.
- The simulation's random schedules have small states, so only the scripted scenarios send chunks.
- The offers without a manifest and the single attestations serve only version 4, and go with it.
