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

A count of the messages by type found three loads. Of 21 ms of CPU time per second, queued keep-alives took 7 for the first 8 s, and handshakes 2. The leader's
position queries took up to 9 from the tenth second on. It drops a silent witness, that revision does not settle, and so it asked every silent router through every border four times a second.
It now asks each about as often as it answers, and at least every 4 s. **That did not make the model recover at 2.** The model also omits the signatures of those answers. With them, its test fails at 5.

Without the shared rounds, both tests fail. Without the backoff of the lease requests, only that of the message count does.

The first model let a busy host run its timers. Servers then closed connections as idle whose messages were still queued, which a real event loop does not do.
It still gives a connection one message per turn, where the transport gives replicas all of theirs.

## Real processes: the probes of the packet path

The simulation has no packet path, and missed the largest load. In the first run of `bench.scale.fallback recovery`, the idle routers' workers took 60% of the CPU. After one late
answer, a router probed all 52 peers every 600 ms, and then went on probing those that had failed or were unready. That grows with the square of a region's size.

A member router now turns to the other members only when all of its borders have failed, and only while it is otherwise ready. It makes two such searches at once, and then one in 30 s. Its other probes of idle members
are limited to one per second, and a border's to four. In `ReadinessTest`, where every datagram takes 0.2 to 3 s, a member sends 24 datagrams per second, and 89 without the limit.

All nodes of one lab share a core, and get about a tenth of their idle CPU time for 60 s. Each cell is one run, with the seconds until half, 90% and all of the routers had the registry's lease again.

| Routers | The core, over their idle load | Release 0.4.0 | Without the limit on probes | With it |
|---|---|---|---|---|
| 321 | 6 to 7.5 | | 3.5, 6.9, 8.7 | 3.8, 8.2, 9.6 and 2.4, 6.0, 7.3 |
| 480 | 5.9 | | | 3.9, 8.9, **11.4** |
| 639 | 4 | 127 not in 40 s | 180 and 157 not in 40 s | 9.0, 21, **28** and 10, 22, **29** |
| 639 | 3.5 | | | **37 not in 40 s** |
| 851 | 2.8 | | | **117 not in 40 s** |

With the packet path of release 0.5.0 nearly final, and no change to the control plane, two runs each gave:

| Routers | The core, over their idle load | Half, 90%, all |
|---|---|---|
| 321 | 5.9, 6.8 | 1.9, 3.6, 5.7 and 1.9, 3.7, 5.3 |
| 480 | 4.7, 4.2 | 4.9, 17, **22** and 11, 20, **23** |
| 639 | 3.4, 3.6 | **42 not in 40 s**, and 10, 29, **37** |

**The goal of 10 s holds only with six times the idle load.** A router on a host of its own has thousands of times that. In the last row, the workers still took 48% of the CPU. The next steps are:

1. An idle member still exchanges 11 datagrams per second with its late borders. It probes a failed border on every path (`may_have_waiting_packets`) although no packet waits, and answers each poll
   with a check of all paths.
2. Servers close a client as idle after 15 s, and a client that backs off asks every 12 s. A delay of 3 s thus costs a handshake.
3. A client that waits for a minute queues five keep-alives at each server.

Do not run that benchmark on a shared machine. Thousands of runnable processes on one core stalled the disk for all others, twice.
