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

## The rules of recovery in 0.5.0

A receiver acknowledges a datagram after it has sent the packets on. The sender's timeout is 9/8 of the round trip
plus 65 ms. If later datagrams on the same source port have arrived, it waits only a quarter of the round trip more, or as long as that path reorders (RFC 8985). A peer that is often late gets a [longer one](../../docs/congestion.md#a-host-lacks-cpu-time). Before a resend, the
sender applies the current forwarding rules again, so the packets of a member that was removed meanwhile go no further.

A border is left sooner while another one of its alliance answers. When its acknowledgement is overdue, the sender probes it, and gives up
after one more round trip and a margin of 8 ms. On a short path, a failure thus delays packets by about 17 ms, or by 33 ms below 8,000 datagrams/s.
The margin grows with the length and the jitter of the path, and after each stall of that border. A sender whose own host stalls
keeps the timeout.

| What the sender finds | What it does |
|---|---|
| Later datagrams on the same source port arrived | It resends the packets through another border, or from another source port. |
| Only datagrams on other source ports arrived | It also avoids that port until a probe passes. It has eight ports to choose from. |
| Nothing has arrived since | It moves all flows to the participant's other routers, and probes the failed one ten times per second. |
| None of the participant's routers answers | A border passes the packets to a sibling, which tries its own paths. Of over 16 borders, only four try, a quarter of the ring apart. |
| That does not help, and a sibling does not answer either | It returns the packets to the previous hop, which tries each of the other borders. |
| There is no other way | The packets wait for up to 1.5 s, and are then dropped as `peer_unreachable`. |

Once a path works again, the waiting packets leave at 1.2 times their original rate, and faster while none is lost.

`zanmere_resent_packets_total` and `zanmere_failovers_total` count these events, and `router status` lists the peers that do not answer.

### Packets that a failed border had acknowledged

A border can fail after it has acknowledged packets. They may be in its host when the power fails, or
on their way to another failed border. Its senders therefore keep them for its *retention time*, which lasts until its own
first resend would have arrived. The border raises that time after a failure or heavy loss, and while it lacks CPU time, up to 480 ms.
While its own packets stay unacknowledged for longer, the time rises up to 1,020 ms.

The senders resend those packets when the border fails, becomes unready or reports that its link is congested. This is a
*rewind*. It is paced, so that it does not overload the other borders. If either end lacks CPU time, the sender first waits until
the border has been silent for 1 s. A timeout starts no rewind while the border still acknowledges earlier datagrams.

If that backlog overflows the remaining links, it waits for their [rate limits](../../docs/congestion.md), resends first.

### Packet order

When a border fails, the new packets of its flows wait until the earlier ones have been resent. The other flows wait only if their links overflow.
A worker with more than 16,384 unacknowledged packets for the participant does not queue them, because the work could make it lose packets.

Packets can still arrive out of order after random loss, after a rewind, when a member's router fails, and when a flow
moves between working routers or source ports.

### Probes and resend limits

Without traffic, a border probes one peer on each side every 2 s, and a member router one peer every 6 s. A router
that only receives also probes its own source ports when a peer misses its acknowledgements.

A packet is resent up to six times on each hop, which takes about a second on short links. If the peer receives most datagrams or has a rate
limit, the resends continue until the packet is 2.6 s old. From the second time on, it is sent on
two source ports at once, and in a datagram with the DSCP value 0. From the third time on, a border also tries its siblings. From the second time on, each part of a packet
with three or more parts is sent repeatedly, except in an overload: up to three times for 9,000 bytes.

Resends recover lasting random loss of up to 20% on the only path. On a full link they count against the sender's [rate limit](../../docs/congestion.md), and
beside a flood they add at most a quarter to its traffic, or more for split packets. A packet that has no attempt left is counted as `unacknowledged`. It may have
arrived nevertheless, if only its acknowledgements were lost.

Each router finds the largest datagram that reaches each peer on all source ports, up to `path_mtu`. It
uses probes and needs no ICMP (RFC 8899). It sends at most 1,280 bytes until it knows more. It
checks again after a large datagram was lost. After 32 such losses without a delivery of that size, it splits its packets
at once. It looks for a larger MTU every minute.

A router ignores up to 0.75 s of a clock step that leads away from the time of its replicas and witnesses. Its timestamps
also stay within 0.6 s of that time, even after a restart. It would
otherwise fall outside the tolerance of some peers. `router status` on its peers still shows the true
offset. A router stops forwarding once its clock is more than 1.5 s off. It measures that from the servers' time and from its
own last correct time, and takes the smaller error, so ordinary skew does not add to a step.

If most clocks of an alliance step back by more than 1.5 s, old timestamps become valid again. Each router then changes its
[nonce](../../docs/protocol.md#the-receivers-nonce), which makes the old datagrams invalid. That can cost each stream a resend.

While version 4 is active, routers [challenge](../../docs/protocol.md#repeated-time) their peers instead, until the clocks pass their earlier time. They also
do so for up to 20 minutes after a reboot of their own or a server's host. That fails if a router and all of its servers have lost their disks.

## Faults between two hosts, measured before 0.5.0

The table gives the packets that each fault loses, and the longest delay that it adds. No fault of a border
duplicates a packet.

| Fault | Packets lost | Longest extra delay at a round trip of 20 ms | At 200 ms |
|---|---|---|---|
| A border is killed | 0 | 91 ms | 303 ms |
| It hangs, and resumes with its backlog | 0 | 91 ms | 305 ms |
| Its clock steps by 1.2 s | 0 | 15 ms | 16 ms |
| It receives nothing | 0 | 93 ms | 302 ms |
| It sends nothing | 0 | 91 ms | 305 ms |
| It cannot reach half of its peers | 0 | 182 ms | 596 ms |
| Its link drops an eighth of the port pairs | 0 | 90 ms | 303 ms |
| Its link loses 1% each way | 0 | 176 ms | 303 ms |
| Its link loses 10% each way | 0 | 332 ms | 814 ms |
| Its input is capped at 1 Mbit/s | 0 | 93 ms | 493 ms |
| Its path MTU falls to 1,400 bytes without ICMP | 0 | 92 ms | 303 ms |

The faults of borders are measured in a `2x1x1` lab on [two virtual machines](../../docs/lab.md#several-hosts). The round trip
lies between the two top-level alliances, and has 5% of jitter. Each router has two workers, and the clocks differ by up
to 500 ms. The members send 2,000 packets/s in each direction. Each fault hits a top-level border four times, for 3 s.
The link faults are those of the [history checker](../../docs/testing.md#the-history-checker).

In the next table, one of a member's two routers is killed, hangs or loses its power. Each router has a machine of its own, and
the member receives 4,000 packets/s. Each row has 84 such faults. In 78 of them, a border or a link also fails within a second.

| Round trip between the routers and their borders | Packets lost, of 4.8 million | Most [second copies](../../docs/failover.md#members-with-several-routers) in one fault | Longest delay |
|---|---|---|---|
| About 3 ms | 0 | 523 | 0.5 s |
| 20 ms | 23 | 397 | 1.3 s |
| 80 ms | 0 | 498 | 0.5 s |
| 200 ms | 0 | 919 | 1.3 s |

The 23 packets were lost in two faults, while the borders' host lacked CPU time and a border failed as well. Such a border now asks for a
longer [retention time](../../docs/failover.md#packets-that-a-failed-border-had-acknowledged), but the table has not been measured again.
