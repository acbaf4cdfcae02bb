# Control transport and administration client

## Problem

A node cannot tell a known client from an unknown one before the TLS handshake ends, and one thread
serves both. Unknown clients must neither delay leases and Raft nor crowd out known clients.

## Handshakes

Workload: 900 open connections send their ClientHello at once, repeatedly for 8 s, to a leading
replica. Another client times `/readyz`, which the same thread answers. Three alternating runs on a
heavily shared machine, in ms:

| Option | Median | 99th percentile | Worst |
|---|---|---|---|
| Each handshake runs as soon as its socket is readable | 1.2, 1.1, 1.1 | 50, 44, 63 | 63, 58, 450 |
| One handshake step per iteration of the event loop (chosen) | 1.5, 1.1, 1.1 | 18, 2.0, 2.1 | 29, 10, 13 |

Refusing new clients at the limit would let 1,024 idle sockets lock out every router, so the oldest
connection of the source address with the most is evicted. One step per iteration later proved too
little, [beside a busy client](../bugs/registry/member-delays-own-removal.md) and [in a flood](../bugs/registry/accept-queue-flood.md).

OpenSSL works directly on the socket, with `SSL_MODE_RELEASE_BUFFERS`. Six idle connection ends added
119 KiB of heap, one-time initialization included. `asio::ssl::stream` was not built: by its source it
adds four 17 KiB buffers to each.

## Client

Trying replicas in turn needs a timeout to get past a paused one. The client instead sends the request
to all three, which the idempotency key makes safe. In single runs a change took 15 ms with every
replica up, 14 ms with a follower paused, and 2.0 s (an election) with the leader paused. The cost is
three handshakes and three copies of the request. Connections end with a reset, so the kernel
retransmits no request after the client has reported an outcome. Since [a later fix](../bugs/registry/deposed-leader-refuses-saved-change.md), only a
probe goes to all three.

## Checks of the tests

A test failed when each of these was removed: the comparison of the server's key, the size limit
before admission, eviction by source address, the limit of connections per key, the rule that a saved
change is never reported as refused, and the rejection of unknown TOML keys.

## Limits on known clients

A member could repeat seed changes until the audit log held nothing else, and could make a server send
the whole state in three ways: by reading, by reconnecting, and by acknowledging version 0 on one
connection. Each now has a token bucket or, for the last, happens once per version.

| Question | Options | Choice |
|---|---|---|
| Where to count a key's connections | The node's client table, or the transport; both did | The transport. The table forgets a connection when it closes it, but the socket can stay for 2 s. The node passes the limits for the key's role. |
| Answer to an excess change | A refusal; a delay; a redirect; a status of its own | Its own status, reported as an unknown outcome. A refusal must be recorded in the log to stay true for delayed copies, which is the load to avoid. A delay or redirect ends in a timeout after 30 s. |
| Where the buckets are | The ledger, or each server's memory | Memory. An election grants one new burst, which a member cannot cause. |
| Change rate | Per key, or per participant | Per participant: 16 routers would otherwise fill the audit log in 4 days instead of 69. |

The tests in `tests/access/test_rate_limits.py` each failed in a build without their limit.

## Reports of a child registry

Each report that claimed progress became a log entry of the parent: a test client with a child's keys
caused 4,095 entries with 4,096 reports. The first guess was that a plain rate limit could sit far above an
honest child's rate. It cannot: that rate follows the parent's changes, which are unlimited for an
administrator, and all three replicas report.

The table shows `prefix add` of new blocks at the root of a `1x1x2` lab on 8 cores: 600 by one client, then
4,000 by eight. The times are medians of the last quarter, and each figure is one run.

| Design | One client: changes/s, ms | Eight clients |
|---|---|---|
| No limit, two runs | 21, 46; 22, 46 | 89, 87; 99, 82 |
| 1,024 at once, then 50 per second | 19, 57 | 71, 100 |
| The same, but the first report that settles each grant is exempt (chosen) | 24, 43 | 93, 90 |

The exemption is bounded by the parent's own revisions, and does not cover a report that changes keys or
exclusions. An excess report waits and is superseded by the next. Dropping it was not tried, because the
child repeats a report only after 3 s.
