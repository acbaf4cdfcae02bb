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
connection of the source address with the most is evicted. A flood that fills the kernel's accept
queue still delays *new* connections of known peers.

OpenSSL works directly on the socket, with `SSL_MODE_RELEASE_BUFFERS`. Six idle connection ends added
119 KiB of heap, one-time initialization included. `asio::ssl::stream` was not built: by its source it
adds four 17 KiB buffers to each.

## Client

Trying replicas in turn needs a timeout to get past a paused one. The client instead sends the request
to all three, which the idempotency key makes safe. In single runs a change took 15 ms with every
replica up, 14 ms with a follower paused, and 2.0 s (an election) with the leader paused. The cost is
three handshakes and three copies of the request. Connections end with a reset, so the kernel
retransmits no request after the client has reported an outcome.

## Checks of the tests

A test failed when each of these was removed: the comparison of the server's key, the size limit
before admission, eviction by source address, the limit of connections per key, the rule that a saved
change is never reported as refused, and the rejection of unknown TOML keys.
