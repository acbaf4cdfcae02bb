# Detecting a border's failure by round trips

## The problem

A sender left a silent border after 9/8 of the round trip and 65 ms. On short paths a failure thus delayed packets by 84 ms on sockets, and by
113 to 185 ms on DPDK at 2 Mpps. Carriers expect 50 ms.

The wait also lost packets. Every packet of those 65 ms is resent, and a member's router that is 70% busy cannot send half as many again for that
long. Its input ring holds 16 ms. At 2 Mpps in a `1x2x1` lab on memif, four faults lost 28,000 to 474,000 packets, all before the first router.

**Wrong guess.** The long tests' loss of 59% and 72% "when a border is killed" was not the failure's. They offer more than the members' routers carry. At
3 Mpps on memif, the same lab lost 34% without any fault, and 41% with one. At 2 Mpps on vhost-user and shared CPUs, it lost 58% without a fault,
with the rate controller and 2.9 million resends.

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

## Measurements

`bench.failover_at_peak` on an otherwise idle machine with 32 virtual CPUs: three alternating runs of each commit, each with one kill and one stop. Both commits
have the rate controller, and got the same rate. A cell has the longest delays in milliseconds.

| | Timeout of 65 ms | Probe |
|---|---|---|
| DPDK, 2.14 Mpps | 84, 78, 86*, 88*, 71, 80 | 21, 20, 86*, 37*, 26, 25 |
| Reordered in each fault | about 32,000 | 0, and 41,422 in the one of 86 ms |
| Sockets, 1.39 Mpps | 73, 69, 453*, 688*, 71, 71 | 21, 26, 21, 26, 24, 26 |
| Lost | 140,637 in the one of 688 ms | 0 |

\* The host withheld over 60 s of CPU time during that series. The probe's DPDK series then had a delay of 193 ms and lost 576 packets *without* a fault. In the
other series, the longest delay without a fault was 5 to 14 ms.

`bench.bursts` sent 20,000 packets/s for 2 s after 4 s of silence, among 200 members and 18 borders. There are three runs, and none lost or reordered a packet.

| 99th percentile; longest delay, in ms | No fault | A border is killed |
|---|---|---|
| Zipf rates | 1.4 to 2.0; 9 | 1.4 to 2.2; 40 |
| One member sends to all | 1.0 to 1.2; 5 | **9.2, 11.8, 16.0**; 36 |

The last cell misses the goal of 10 ms in two runs. The failed border has a third of that member's flows, and they wait for about 100 ms of a burst of 2 s, which is over 1% of the packets.

On a busy machine, the `1x2x1` lab at 2 Mpps lost 0, 5,159 and 123,555 packets in three faults, before the first router. Its members are the limit, and most of their extra work is now the rewind.

In the simulation, the faults of capped, slow and lossy borders failed in 10 of 960 runs with the probe, and in 18 without.

## What remains

- **The rewind** sends the last 70 ms or more again, oldest first and at four times their rate, although nearly all have arrived. At 80% load and a round trip of 16 ms, its queue
  adds up to 23 ms, and `DeadBorderTest` then misses its limit by 1 ms with 3 of 10 other seeds. It also still starts 40 to 100 ms after the failure, so a packet that a border has
  acknowledged and then lost with its power waits that long. A slow rewind that starts at once with the newest packets should help both.
  Twice the rate passed 20 of 20 seeds, against 16. It is not adopted, because it delays the packets of a power loss further, and no other test has run with it.
- A busy channel whose alternatives have no traffic probes after 24 ms instead of 8, because no other acknowledgement makes the worker look at it.

## What failed

- **The first version gained nothing**, although it noticed the failure after 16 ms: the longest delay stayed at 71 to 77 ms. The probes that follow a failure
  have the time of that failure, and the failover queue waited for their full timeout. Datagrams of that instant now get the short timeout too.
- A sparse channel probed 15 ms late, because its first datagram armed the worker's timer for the full timeout.

`CopiesOfAcknowledgedPacketsAreLimitedTo125000PerSecond` assumed that the rewind starts 67 ms after the failure. It now waits for that start, and keeps its limits.
