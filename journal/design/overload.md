# Recovering from overload

## Problem

At 30,000 members on 160 cores, four concurrent `prefix add` saturated the CPUs, and the lab had not
recovered 4 minutes later. The guess was that the cost per revision, elections and whole-state
transfers sustained this. **That guess was wrong**: with cheap revisions
([state-distribution.md](state-distribution.md)) a lab collapsed just the same.

## Experiment

3,000 members (3,393 processes, 1 to 1.6 idle cores) are confined to 3 cores. Then 600 busy loops run
there for 30 s, and four `prefix add` start. One run per row; each row includes those above it.

| Code | New TCP connections per second | Routers without a lease, 90 s after the loops | The four changes |
|---|---|---|---|
| Before | 3,000 | All 3,195 | Timed out |
| Cheap revisions, deltas for new connections, spare connections linger | 3,000 | All 3,195 | Timed out |
| A slow connection is kept for 60 s | About 150 | 1,269 | Timed out |
| Probes back off on an idle router | 0 after 40 s | 0; 44 after 20 s | Complete 27 s after the loops |

On 4 cores the last row recovers in 15 s. The backoff was not tried without the row before it.

## The two feedback loops

**Handshakes.** A client gave up on a handshake after 5 s and on a reply after 6 s, and connected
again. With three replicas and three witnesses that is one TLS handshake per router and second, more
than the servers could finish in 5 s. The timeouts existed to escape TCP's exponential backoff after a
partition. `TCP_USER_TIMEOUT` now does that, at the same 6 s, and only the kernel can tell an
unreachable host from a slow process. A waiting client repeats its `Watch`, so that TCP has something
to deliver. Exponential backoff of the retries was not built: it would also delay recovery from a
partition, where a retry costs nothing.

**Probes.** A router without a lease answers "not ready", and a peer that is not live was polled every
200 ms instead of every 10 s. `perf` showed the probers at 56% of the CPU, with 140,000 datagrams/s.
The interval now grows by a quarter per probe, and any traffic resets it, so failback under traffic is
unchanged. An overload of routers that all carry traffic still has this factor; it was not measured.

## A resumed member's backlog

A member router that resumed after a pause forwarded its whole inside queue at once, up to 64 MiB. On a
link shared with borders, that cost other members' packets ([history-checker.md](history-checker.md)).
A backlog of 0.6 s left in 50 ms.

Dropping by age alone leaves a burst, or with a short age turns scheduling delay into loss. A rate limit
needs the link's speed, which the router does not know. But the link did carry the rate at which the queue
filled, so the worker now reads a backlog at twice that rate. It takes arrival times from `SIOCGSTAMPNS`,
once per full batch; `SO_TIMESTAMPNS` would add a control message to every datagram. Batches older than
1.5 s are dropped, because fresh packets would otherwise wait behind them for seconds.

## What remains

A leader steps down after 1 s without its followers, and each of its routers then connects to two
replicas and, after 6 s, three witnesses. That burst is finite, but larger than the change that
caused it. At 30,000 members on 160 cores (20 to 60% busy when idle), the four changes caused about
2,100 elections, cost about half of the routers their lease and completed after 86 s; a second round
took 53 s. One sampled machine's network tunnel, which shares its cores, had dropped a fifth of the
packets. Starting that lab took 133 s, against 47 s with the earlier code on other machines; the cause
was not isolated. An election timeout that grows with each failed term is untried.

Both causes were removed later: see [elections.md](elections.md).

## Readiness beside an overloaded peer

With recovery in place, borders reported "no peer answers" while their only member was overloaded. The member's data
queue held more than the timestamp tolerance, so every test expired in it. Counting any received data or late
acknowledgement as a sign of life did not help, and would have hidden a one-way cut.

A test cannot simply use the queue of acknowledgements, because it would move the replay window past the queued
data. So a sender adds a poll, which is an empty datagram of its acknowledgement stream. That alone changed
little. The poll left in one segmented message with the test, and the kernel steers such a message by its first
datagram. Ordinary acknowledgements that followed resent data had the same fault. Each now has its own message,
and no router became unready in three runs under ThreadSanitizer.
