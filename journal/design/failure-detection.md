# Detecting a border's failure by round trips

## The problem

A sender left a silent border after 9/8 of the round trip and 65 ms. On short paths a failure thus delayed packets by 84 ms on sockets, and by
113 to 185 ms on DPDK at 2 Mpps. Carriers expect 50 ms.

The wait also lost packets. Every packet of those 65 ms is resent, and a member's router that is 70% busy cannot send half as many again for that
long. Its input ring holds 16 ms. At 2 Mpps in a `1x2x1` lab on memif, four faults lost 28,000 to 474,000 packets, all before the first router.

**Wrong guess.** The long tests' loss of 59% and 72% "when a border is killed" was not the failure's. They offer more than the members' routers carry. At
3 Mpps on memif, the same lab lost 34% without any fault, and 41% with one.

## Options

| Option | Result |
|---|---|
| A fixed timeout of 45 ms | Eight simulations fail. It must still cover a delayed acknowledgement of 20 ms, so one lost acknowledgement ends a channel. |
| A timeout from the measured acknowledgement delay, as in TCP | Not built. A busy channel is acknowledged after 4 ms, but the tail of its burst after 20 ms, and release 0.4.0 always takes 20 ms. |
| Heartbeats between siblings | [Removed earlier](failover.md). They cost CPU time without traffic, and miss faults of one path. |
| **A probe when an acknowledgement is overdue**, as in RFC 8985 | Chosen. Every release answers a probe at once, so it needs no format and no version. |

A needless probe costs two datagrams, so the first deadline may be tight: the receiver's own rule for acknowledgements, plus the round trip and
the reordering time. The probe then gets the round trip and twice the reordering time. The detector has one constant of its own.

The probe adds a round trip. From about 20 ms with sparse traffic, and 40 ms on a busy channel, the old timeout comes first. That meets "50 ms and two
round trips" from 17 ms on, so it stays as the upper bound, and keeps its job for all other peers.

## Not leaving a working border

| Rule | Case |
|---|---|
| The second deadline counts from the probe | A stall of the whole host ends before the probe is sent. |
| A late timer repeats the probe | A second stall follows the first. |
| Another ready border must be punctual, when the probe leaves and when it is overdue | The own link is interrupted. |
| An answer raises the margin to twice its lateness, at most doubling it. It halves in 8 s. | A border that stalls for 30 ms every 150 ms. One long hang still leaves the next failover under 50 ms. |
| No probe while either end lacks CPU time | Hundreds of routers on a few CPUs |
| Members' routers keep the timeout | Two of them would deliver a copy. |

A wrong conclusion is cheap. The copies and the new packets reach the other border in order, and the rewind waits for 40 ms of silence.

## What failed

- **The first version gained nothing**, although it noticed the failure after 16 ms: the longest delay stayed at 71 to 77 ms. The probes that follow a failure
  have the time of that failure, and the failover queue waited for their full timeout. Datagrams of that instant now get the short timeout too.
- A sparse channel probed 15 ms late, because its first datagram armed the worker's timer for the full timeout.

`CopiesOfAcknowledgedPacketsAreLimitedTo125000PerSecond` assumed that the rewind starts 67 ms after the failure. It now waits for that start, and keeps its limits.
