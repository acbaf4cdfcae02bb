# Border failover

This design was replaced by [recovery](recovery.md).

## Problem

A failed border with a third of the traffic may cost 18 ms of it. The budget does not grow as the
rate falls: 50 senders that share 5,000 packets/s may lose 30 packets in a minute, fewer than one
each. A sender that learns of the failure from its own traffic has already lost more than that.

## Options

1. **Each sender asks for heartbeats** at a rate that follows its traffic. The first version did, with
   two heartbeats per packet. To meet the budget every sender needs the full rate: 25,000
   heartbeats per second from each border of a 50-member region.
2. **Siblings watch each other and report** (chosen). A busy border sends 1,000 heartbeats per
   second in all, whatever the number of senders. Option 1 remains for path failures, at one
   heartbeat per 256 packets.

Milliseconds of the border's traffic lost (median / worst), from `python3 -m bench.failover`, with
50 senders at 5,000 packets/s, on 11 cores of a busy shared machine. Option 1 is the present code
with reports removed and one heartbeat per packet.

| Option | Trials | SIGKILL | SIGSTOP | Prober CPU at 20,000 packets/s: border, member |
|---|---|---|---|---|
| 1 | 2 | 19.8 / 22.7 | 51.8 / 54.2 | 5.1%, 0.55% |
| 2 | 4 | 5.4 / 6.6 | 8.2 / 27.8 | 3.0%, 0.33% |

## Jitter

With a fixed allowance of 3 ms, 2.2% of the packets were reordered on six 2-core machines that ran
`2x3x50` at 20,000 packets/s, with a 40 ms round trip between two sites. The guess was jitter on the
long links. A separate program that only sends heartbeats every 2 ms showed otherwise: the machines
themselves stall. Between two of them in one site, it saw 408 gaps per minute above 7 ms, 144 above
14 ms and 2 above 34 ms. The failover counter showed only 12, because it ignored a peer that was
still recovering, and no peer ever finished recovering. It now counts those too.

Each estimator was replayed on those recordings, and on one from an 8-core machine that forwarded
1 Mpps. A cell has the false suspicions per minute and the median allowance. Peaks halve in 10 s.

| Estimator | Saturated 2-core machines | Busy 8-core machine |
|---|---|---|
| Fixed | 408, 3 ms | 26, 3 ms |
| Mean plus four deviations, as in TCP | 183, 6 ms | 20, 3 ms |
| Doubled after each false suspicion | 4.1, 28 ms | 5.5, 6 ms |
| Twice the peak lateness | 0.8, 43 ms | 1.5, 10 ms |
| The same, at most doubled per sample | 1.0, 41 ms | 2.0, 9 ms |
| **1.5 times the peak, at most doubled per sample** | 2.0, 30 ms | 4.0, 6 ms |

TCP's estimator forgets a stall within a few heartbeats. The limit per sample keeps one long pause
from slowing detection for half a minute.

No detector can tell a 30 ms stall from a hang in 18 ms, so on such machines order and P2 seemed to conflict.
The real lab, with the factor 2, for 60 s without a fault and then with six hangs:

| Limit for siblings | Reordered | Failovers per top-level border | Median loss per hang |
|---|---|---|---|
| 3 ms | 2.7% | 12,100 | 69 ms |
| **10 ms** (two runs) | 1.3%, 1.3% | 6,300, 6,400 | 54 ms, 31 ms |
| 100 ms | 0.01% | 50 | 87 ms |

P2 is a promise, so the limit was first 10 ms, with a setting for the other design. That reports a
failure after up to 14 ms, which left too little for the hosts' own stalls: on twelve machines, the
[history checker](history-checker.md) saw one of 74 border faults exceed P2.

## Holding packets

The conflict exists only if a sender has two choices, to send or to move. A third is to wait. A peer is
now late after 5 to 7 ms, and senders keep its packets until it is heard or the allowance ends. The early
deadline bounds the loss and the adaptive one decides the failover, so the limit and its setting are gone.

In a `2x1x3` lab on 4 cores at 60,000 packets/s, a random regional border was stopped for 0 to 30 ms every
150 ms. Each row has 20 s of that, and then ten hangs. The first three rows are `7be5c4d`.

| Design | Reordered, of 1.2 million | p99 latency | Loss per hang, median / worst |
|---|---|---|---|
| Move after at most 3 ms of allowance | 3,084 | 10 ms | 6.1 / 35.6 ms |
| After at most 10 ms | 2,722 | 14 ms | 11.0 / 25.8 ms |
| After at most 100 ms | 163 | 18 ms | 30.5 / 48.0 ms |
| **Hold, and move after at most 100 ms** | 63 | 17 ms | 7.8 / 14.2 ms |

Without the injected stalls, a hang lost 5.2 / 8.3 ms with holding and 6.3 / 13.6 ms with the 10 ms limit.

The price is latency, and more reports: each late heartbeat makes two siblings send two probes to every
peer. The fear was that this would sustain itself on a saturated host. With 112 routers on 2 cores at
20,000 and 50,000 packets/s, five pairs of runs used 1.2 to 1.6 cores with holding and 1.2 to 1.5 without.
The p99 latency was 1.7 to 17.8 ms against 2.6 to 6.6 ms, and the median loss per hang 4.6 to 8.0 ms
against 7.1 to 12.4 ms.

Two alternatives were not built. A fixed hold of 50 ms needs no estimator, but would end every real
failure with a burst far larger than a quiet host's buffers ever see. The adaptive hold follows the stalls
that have already occurred. Retransmitting the last milliseconds to a sibling would lose
nothing even on long links, but delivers packets twice, and copies every packet.

On six machines, that first version still lost 22 to 28 ms in one of 36 faults, a border that could not
receive. Such a border notices only by its siblings' heartbeats, and those followed the siblings' own
traffic, which a false failover had probably just taken away. In another fault the border carried 93% of
the flows, because both siblings were waiting for failback. Three changes followed:

- Siblings exchange heartbeats at the busier one's rate. That also covers a border that fails before its
  first traffic sample after failback.
- A router that hears nothing announces its lateness when the first sibling is late, not the last.
- Suspicion takes 10 ms more than the allowance. That now costs no packet, and avoids most false failovers.

With them, the experiment above reordered no packet and lost 9.0 / 14.2 ms per hang, or 4.0 / 6.0 ms
without stalls.

## Overloaded hosts

With about five runnable threads per core, the 60 s loss test had failed in 5 of 10 runs. Repeated
beside 32 busy loops on 8 cores, it failed in 3 of 12. In each, the losses that the test printed were
from one burst, in which its own starved sender caught up 8 to 40 packets per flow, or 17 to 85 ms of
traffic, just after the fault. `bench.failover` under the same load lost 3.3 / 11.7 ms per kill and
8.6 / 11.5 ms per hang. So the routers were not late, and the test still needs idle cores.

## Floods of probes

Four processes sent forged probes to the sending member while one of its borders hung.

| Option | Loss per hang | Prober's CPU |
|---|---|---|
| One queue | 101 to 108 ms | 100% |
| **A cookie per pair seed, by which the kernel steers** | 6 to 12 ms | 1% |
| The same, flooded with another member's valid cookie | 5 to 12 ms | 2% |

Steering by source address was rejected because the flood can forge it. One random cookie per router
needs a handshake through the flooded queue, and every peer, also a removed one, would know it.
Replacing the steering program takes 0.15 ms for 32 cookies and 0.8 ms for 512.

## Failures and wrong guesses

- **A 100 µs scheduler slice for the prober** (1aea725, since removed) should have prevented false
  suspicions. With four busy loops on the lab's four cores, a border counted 0 and 0.2 failovers in
  10 s with it, and 0 twice without. At a load of 8 per core it counted 15 with and 17 without.
- **Real-time priority for the prober** did not help either. The saturated machines reordered 2.6% with
  it and 1.3% without. Beside busy loops, a hang lost 7.9 / 20.5 ms with it.
- **A border that could send but not receive** lost 200 to 350 ms, which the history checker found.
  It went on announcing readiness, and reported both siblings, which moved their flows to it too. A
  router now reports only after it has heard some peer, and withdraws while it hears none.
- **A border whose clock stepped** announced its withdrawal with the stepped time, which peers rejected.
  It cost as much as a hang. Probes now use the reference time while the router's own is invalid.
- **A failback delay of 1 s after every suspicion** unbalanced the borders. On six machines, the rate of
  a border in the 1.2 s before its failure ranged from 660 to 12,100 packets/s, where its share was
  about 6,500. With 100 ms after a short outage it ranged from 5,400 to 8,500, and the worst
  failure at a 20 ms round trip lost 152 packets instead of 478.
- **One report per sibling per 100 ms** was meant to prevent storms. One trial lost 99.9 ms, which
  fits a real failure just after a false suspicion. A new silence is now reported after 10 ms, and
  repeated at doubling intervals.
- **A report only moved the deadline**, so the failed router's last heartbeat cancelled it if the
  report arrived first. Kills that cost 2 to 3 round trips over long links led to this.
- **Polling from both ends every 2 s**, and waking for each lease renewal, cost an idle member's
  prober 2.9 ms in 10 s and a border's 19 ms. Now one end polls every 10 s. To keep a border quick
  to notice that it is cut off, one dead peer makes it poll all others.
- **Sampling traffic every 100 ms and polling every 500 ms** woke the prober of a member that sends
  7 packets/s 17 times a second. With both at 1 s it wakes 4 times, and 0.3 times when idle.
- Extending deadlines after every stall would blind a router that is always late, so a stall
  extends a deadline once.

## Tests

These tests were removed with the design.

Without the reports, three tests of `peer_monitor_test.cpp` fail. Without the extension after a
stall, `SchedulingDelaysCauseNoFailover` fails. Without admitted cookies,
`test_probe_flood_does_not_delay_failover` fails; its first version flooded only the siblings, and
passed. Unit tests also fail without each of these: the late report, its retraction, a router's
announcement of its own lateness, and the checks of the lease and of the age of held packets.
