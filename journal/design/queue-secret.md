# The queue secret

## Problem

A flood and the genuine datagrams shared one receive queue. Once the worker was behind, the card dropped both alike, so a border
with two workers lost half of 2 Mpps beside a flood of 10 Mpps. A dropped frame cost 100 to 377 ns. Cheaper drops only move the point
at which that happens: a flood can always be larger. Something must tell the two apart before the queue.

## Design

A datagram carries 16 bits that only the receiver's peers know. A card's flow rules, or one comparison in the worker, select a queue by
them. They prove nothing, and the tag is verified as before.

**Position.** The secret is the low 16 bits of the timestamp.

| Position | Why not |
|---|---|
| UDP destination port | Every card can match it, but every firewall would need a range of ports. |
| UDP source port | A sender on sockets cannot choose it freely, and it already selects the path and the worker. |
| A new header field | It costs MTU, and the header would have two sizes during an upgrade. |
| The stream identifier | It is part of the MAC's nonce, and a rotation would restart every stream. |
| The high bits of the timestamp | The receiver would have to reconstruct them before every use. |

The timestamp's low bits are in the first cache line of an IPv4 frame, the tag covers them, and release 0.4.0 accepts any value there. The price
is that a round-trip sample is up to 66 us too long. The minimum over several samples is not.

**Distribution.** The secret is a hash of the epoch and of the receiver's nonce, which a sender needs anyway before its first packet.

| Source | Why not |
|---|---|
| The pair seed | It needs no message, and leaks only one pair's value. But a border with 768 peers and 8 workers would replace 24,000 rules every 10 s, and 1,536 valid values would pass 2% of a random flood. |
| A random value in each acknowledgement | This was the first plan. Nobody probes an idle peer, so its value would be stale after 20 s, and every sparse stream would start among the flood. |
| The alliance's state | The registry stores no secret. |

A router has two valid values, so a random flood passes at 1 in 32,768. An attacker sees no answer to a forged datagram. It can only search by
the loss that it causes, which takes longer than an epoch.

A sender that lacks the nonce can only probe. Its probes go to the default queue, which keeps a share. A restarted router that only receives would
never learn the nonce, and its acknowledgements would stay among the flood. The other end therefore answers an acknowledgement without the
secret with its nonce.

**What it does not stop.** A peer, a former peer until the router restarts, and whoever reads the traffic know the secret. Their flood costs a
MAC per frame, or a look at the replay window. A new nonce after each removal would exclude former peers, and was not built.

`make test-dpdk-cards` has not run since the devices got their class queues.

## In the DPDK port

A card that accepts `RTE_FLOW_ITEM_TYPE_RAW` gets three queues per worker: default, acknowledgements and data. The rules match two 16-bit words
exactly, because few cards can match masks. They have run only against a model of a card. If a card refuses one, the router
returns to the rules by source port.

The worker filters the default queue once the device has filled its requests for 512 frames in a row. It then passes 4 frames of strangers per
poll. A worker that keeps up filters nothing, so the drop counters and `router top` stay exact until the alternative is a loss at the card.

The first filter ended with the first poll that the device did not fill. Without flow rules it then lost 4% to 23%: a worker emptied its own
queue, let a quarter of the flood through, and handed half of that to the other worker. The filter now stays on while strangers use up their tokens, and
a worker hands no stranger's datagram to one whose ring is full.

Packets for the router's host have a token bucket of their own. A flood of them would otherwise bypass the filter, and each costs a write to the TAP device.

With flow rules, each poll of the default queue yielded a batch of four frames. The worker prefetches one batch ahead, so every data batch was prefetched
during almost no work. While other input waits, the flooded queue is now polled once in eight calls. One worker that was offered 2.2 Mpps beside
8 Mpps then delivered 2.05 Mpps (1.58 to 2.17) instead of 1.27 (1.13 to 1.98), in nine alternating trials of 1 s on a busy machine.

The card's rules end with one of lower priority, which sends the remaining datagrams for the router to one queue of worker 0. A flood that only looks
tagged then shares no queue with native traffic, ARP or the host's packets. One queue suffices, because the card drops its excess, and it costs a card with 64 queues no worker.
A card that refuses the rule keeps the three classes.

Without flow rules, frames stayed in a flooded ring until it was half full, as they do otherwise. The worker now keeps that ring empty, so that all of it covers a stall.

At a member, bare packets are never filtered, because a flood of them cannot be told from native traffic. With flow rules, they share the
worker equally with the tagged datagrams. Without, a flood of bare packets still takes the place of genuine datagrams, and only the cheaper drops help.

[wire-time.md](wire-time.md) has the losses under a flood.

## Cheaper drops

One worker of a border, 0.5 Mpps beside 10 Mpps of bare, forged and replayed frames that know the streams. Nine alternating trials of 0.5 s on a busy machine:

| Build | Loss: median (range) | Time per frame |
|---|---|---|
| Release 0.4.0 | 48% (20% to 52%) | 182 ns |
| With the own memif driver and fast freeing | 26% (15% to 41%) | 129 ns |
| With the sampled summary and the early replay check too | 23% (6% to 36%) | 124 ns |

The last step is within the noise of this run. The prototype of the two gained 1.36 on an Ice Lake host.

The summary samples only beyond 327,680 drops per second, one in 16, at a random position within each 16. The replay check runs as a
pass of its own, and only while one datagram in 16 is a replay, so ordinary traffic pays one subtraction per group.

`DropSummary::get_count` had no caller outside its tests, and is gone with its two assertions.

## On sockets

Each worker has four sockets on the `outside` endpoint: data with the secret, acknowledgements with it, bare datagrams, and tagged ones without it. A
classic BPF program selects among them before any receive buffer, and the control thread replaces it with each secret. Bare datagrams have their own
socket so that a flood that only looks tagged takes no native packet. Beside a backlog, the last two are read in one pass of eight.

One member sent 200,000 packets/s to another, whose router had one CPU and a flood of 13 to 20 Mpps with random headers. Three alternating runs of 5 s:

| Build | Lost | Resent | 99th percentile of delay |
|---|---|---|---|
| 0.4.0 | 0 | 16,000 to 69,000 | 105 to 155 ms |
| With the secret | 0 | 0 | 2 to 3 ms |

The flood came over loopback in batches of 64, so its sender paid the kernel's time. On a real link, that time is the receiver's, and no socket filter saves it.
