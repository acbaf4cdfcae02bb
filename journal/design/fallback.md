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

## The simulation

`StarvationTest` gives all hosts one CPU. A message takes 50 µs, a signature or its check 100 µs and a handshake 1 ms; those are assumptions. About 40
routers get a twentieth of their normal CPU time for 60 s. The table has the seconds until every lease is from the registry again, for three
seeds. "Before" is the new code with all of the above switched off.

| CPU time afterwards, over the normal load | Before | Now |
|---|---|---|
| 8 | 22, 16, 14 | 5, 6, 4 |
| 4 | Not in 40 s | 9, 10, 12 |
| 2 | Not in 40 s | Not in 40 s |

The test uses 5. **The last row is open:** a control plane whose idle load takes half of all CPU time stays overloaded in this model.

The first model let a busy host run its timers. Servers then closed connections as idle whose messages were still queued, which a real event loop does not do.
