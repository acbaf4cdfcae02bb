# A fallback that costs less than normal operation

## Problem

On separate hosts with 100 to 189 processes per core, one `prefix add` started an overload that lasted until the run ended. A router
that misses two renewals asked all six servers in place of two, and reconnected to each within a second. Without all borders, it also had up to 18
auxiliary witnesses sign for it alone, and repeated that every 600 ms while the answers were late. An overload thus raised the load that had caused it.

## What changed

| Change | Before | Now |
|---|---|---|
| Auxiliary witnesses, from version 5 | One signature per router and request | A border gathers the requests, and starts at most two rounds per second. Each witness signs the digest of the list once. |
| Their answers | One message and one check each | One message, and only the checks that a quorum needs |
| A request without a quorum | Every 600 ms | Once per server, and then with exponential backoff and jitter |
| A member's requests, from 6 s into the fallback | Every 3 s | Every 6 s to witnesses. Every 12 s to replicas, because a new leader announces itself. |
| New connections, from then on | Every second | Backoff to 6 s, in the router's renewal slot |
| Keep-alives while a reply is late | Every 6 s, and a border answered each | After 6 s and then every 12 s, without an answer |

A border keeps asking the witnesses every second, because it is unready after 3 s without a renewal. Nobody backs off while a clock is in doubt.

A round lists every requester, and not only a digest, because a witness must report to the leader whom it has attested to. Its signature has a context of its own.
Otherwise a faulty border could pass the digest off as one router's challenge, and the others would hold leases that settlement does not wait for.

| Rejected | Reason |
|---|---|
| A border verifies the attestations and grants the lease | One stolen key could renew a removed member's lease. |
| One round per second | A border's request could wait a second, and a second failure would then make it unready. |
| A longer backoff for connections | The routers must be back within 10 s. |

**Cost.** After an outage of over 6 s, a member router returns to the registry up to 6 s after that does, and not within 1 s. It has the witnesses' lease
and their states meanwhile. If it has no lease, for example because the whole alliance was down, its traffic waits that much longer.

## One region

`bench.scale.fallback cost` counts the running nodes of a region with 50 members, for 12 s from 20 s after each fault. A message counts at both ends. The two
releases ran side by side, once, on a busy machine, so only large differences in CPU time mean anything.

| | Release 0.4.0: messages/s | CPU (ms/s) | Now: messages/s | CPU (ms/s) |
|---|---|---|---|---|
| Healthy | 243 | 26.7 | 242 | 31.6 |
| The replicas are paused | 262 | 24.4 | 150 | 18.5 |
| And one border | 903 | 89.1 | 195 | 33.3 |
| And two borders | 773 | 77.2 | 139 | 29.7 |
| All five are killed | 1,271 | 175.4 | 207 | 42.9 |

Every case takes fewer messages than normal operation. With signatures, the CPU time is about equal to the normal one, and not below it. The last row
was measured before new connections moved into the renewal slots. An alliance whose participants are all borders still costs more without its registry, because
those cannot back off.

## The simulation

`StarvationTest` gives all hosts one CPU. A message takes 50 µs, a signature or its check 100 µs and a handshake 1 ms; those are assumptions. About 40
routers get a twentieth of their normal CPU time for 60 s. The table has the seconds until every lease is from the registry again, for three
seeds. "Before" is the new code with all of the above switched off.

| CPU time afterwards, over the normal load | Before | Now |
|---|---|---|
| 8 | 22, 16, 14 | 5, 6, 4 |
| 4 | Not in 40 s | 9, 10, 12 |
| 3 | Not run | 16, 28, 24 |
| 2 | Not in 40 s | Not in 40 s |

The test uses 5. **The last row is open:** a control plane whose idle load takes half of all CPU time stays overloaded in this model.

Without the starvation, the same model is stable at 2, so that overload does sustain itself. Two guesses at its cause were wrong. Neither
helped at 2, 3 or 4: not repeating a request at once after a reply that was too slow for a clock, and backing off although a clock is in doubt.
An earlier version of the model spent much of its time on the handshakes of connections that servers had closed as idle, so count those first.

Without the shared rounds, both tests fail. Without the backoff of the lease requests, only that of the message count does.

The first model let a busy host run its timers. Servers then closed connections as idle whose messages were still queued, which a real event loop does not do.
