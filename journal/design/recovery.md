# Recovery instead of detection

## Problem

[Detection](failover.md) loses the packets in flight, so a border failure cost a round trip of its traffic
and broke P2 from about 20 ms. Probes also missed every fault that affected only data. A blocked 5-tuple
lost a third of the traffic without end, and a one-way cut lost 21,594 packets in 20 s.

Routers now acknowledge datagrams hop by hop and resend what is not acknowledged. The last router removes
duplicates by a stamp. Each decision below was tried in `tests/simulation/paths`, which runs the production
packet path on six routers in series.

## Comparison

Detection is f7c78c7. The methods are in [failures.md](../../docs/failures.md#measured-loss). The two designs ran on different
virtual machines, whose speed varies by half. Neither duplicated a packet.

| Measure | Detection | Recovery |
|---|---|---|
| Packets lost when a distant border is killed or stopped | over 120 in 6 of 17 trials, at 20,000 packets/s | 0 in 192 trials, at 2,400 packets/s |
| The same for a one-way cut | 21,594 in 20 s | 0 in 96 trials |
| Lost of 3.1 million in 24 failures beside 32 busy loops; longest delay | 796; 96 ms | 0; 147 ms |
| Longest delay for a dead border at 2 / 20 / 80 / 200 ms | none, since the packets are lost | 87 / 105 / 230 / 445 ms |
| Traffic lost with one of a member's two routers, at 0 / 20 / 80 / 200 ms | 1-6 / 24-32 / 88-99 / 212-227 ms | 5-6 / 28-40 / 89-103 / 220-236 ms |
| Delivered at twice a border's capacity; longest delay | 85% to 110% of it; 0.6 s | 96% to 116%, with 17% to 22% resends; 3 s |
| Retained packets and stamps | none | 90 ms of the traffic to a border on short links, and 3 s of stamps; up to 164 MiB under that overload |
| Packet rate | 100% | about 90%, [measured](wire-tuning.md) with 20 ms of retention |
| Lines of code | 1,058 | about 3,000 |
| TCP: throughput in the worst 0.5 s at 0 / 20 / 80 / 200 ms | 97 / 80 / 11 / 8% | 88 / 81 / 67 / 45% |
| TCP: transfer time lost at 0 / 80 / 200 ms | 15 / 1,400 / 1,900 ms | 60 / 105 / 257 ms |
| TCP: retransmitted segments at 0 / 20 / 80 / 200 ms | 12 / 115 / 419 / 1,010 | 77 / 48 / 403 / 8 |

The TCP figures are medians. Single trials with recovery retransmit from 0 to 470 segments, probably because new packets
overtake the resent ones. On loopback, detection is better for TCP, since 5 ms of loss cost less than a 65 ms stall.
We expected recovery to need less code than detection, and it needs three times as much. We chose it because only it keeps P2.

## Which worker sees a copy

A copy must meet the record of its original. One option was to pass every resent packet through all
workers of the last router. We instead put a lane into the stamp, and every router selects the worker by it.
That needs no communication between workers, and also spreads one sender over all of a border's workers.

A datagram per lane would end bundling, so receivers report their worker count, and senders bundle per
worker. A restart with another count would then send an original and its copy to different workers. The
header therefore states the count that the sender assumed, and a mismatch is refused without an acknowledgement.

Between the routers of one member no such rule exists, because senders disagree about which router is up.
A home router per flow still duplicates when the original went to the substitute. Copies therefore pass
through all routers of the member.

## When one router of a member is down

This section describes 0.2.0. [member-routers.md](member-routers.md) explains why its fences were removed.

At first, nothing that was lost before the last hop was recovered while one of the member's routers was down. With 1%
loss on one border's link, that cost 145 packets in 35 s of planned maintenance. Three remedies were considered:

- Skipping a silent sibling lets someone who cuts it off cause duplicates.
- The signed state cannot say that a router has no lease, since witnesses can renew one at any time.
- The senders know what they have sent. Each promises, 1.5 s ahead, to send the failed router only diverted packets.
  The promise of a border then outlasts its death for long enough to recover its packets. This is the fence.

The first version reported fences only to routers that sent data themselves, so routers with siblings now test each sender
once per second. It also fenced only silent routers, and one with a wrong clock then cost 1,534 packets in 31 s. The fence
of an unready router outlasts its recovery, so its siblings now take 3 s to shut down. A rolling restart would otherwise lose traffic.

The failure itself first cost a whole timeout of that router's traffic: 286 to 315 ms at a round trip of 200 ms.
Acknowledging within 2 ms, and holding packets while an acknowledgement is late, lowered that to 218 to 235 ms. Moving the
flows at once would be simpler, but [detection](failover.md) had shown that this reorders packets on every stall.

## Distance

Median round trips in milliseconds, as best path / measured, between sites that are 20, 50 and 80 ms apart. The best path
is the lowest sum of plain UDP delays over all choices of borders. A hop inside a site takes 1.5 to 3.5 ms.

| Rule | Each alliance in one site | Each alliance in all three |
|---|---|---|
| Nearest next hop, margin 10% + 4 ms | 20/27, 50/55, 80/86 | 20/27, 50/54, 71/93 |
| Margin 5% + 0.75 ms after 32 samples, and detours through siblings | 21/24, 50/52, 81/84 | 21/25, 50/53, 70/77 |

The margin accounts for the first column, and detours for the last figure. A border could also report its distance to the
destination. That depends on the destination, so it needs state for every member and shows one level's structure to
another. A peer's distance to the border's siblings needs neither. What remains is one hop inside the destination's site.
On machines where that hop took 1.5 ms, all pairs in different sites were within 10% of the best path.

## What each rule is needed for

Failing runs of the simulation when one rule is removed:

| Rule | Fails |
|---|---|
| Copies pass all routers of the member | 96 of 96 attack runs duplicate |
| Originals are checked once their slot has seen a copy | 96 of 96 |
| Stamps from before the start are refused | 27 of 96 |
| A border relays through its siblings | 48 of 48 one-way cuts lose packets |
| A border that hears nothing still sends one copy for 250 ms | 14 of 96 |
| The resend budget | both overload tests |
| Packets to a fenced router are diverted | 6 of 6 runs with selective drops duplicate |
| A fence needs the reports of all workers | 5 of 6 |
| A fence starts 3 s after the last direct packet, and never covers all routers | no random run; each has a directed test that fails |
| The worker count check; borders mark copies as diverted; clock steps are ignored | no random run; each has a directed test that fails |

## Wrong guesses

- **One relay is enough.** Two borders in one site fail together, so the siblings form a ring.
- **The siblings are reachable.** The history checker cut a border's whole lower side, where its siblings
  were too, and lost 653 packets. The options were to resend the last 300 ms of acknowledged data, which
  multiplies the retained memory, or to return the packets to the previous hop. Returning costs one bit.
- **Loss is a property of the next hop.** With 1% loss on the sender's own link every share fell to zero,
  and a border that lost 80% got a third of the flows: 2,178 packets lost. Loss is now also compared between routers.
- **Three quick resends are enough.** A border capped at 10 Mbit/s used them up on its own full link in
  3 of 6 trials. With six resends and a back-off it lost nothing in 6. At 0.7 Mbit/s it still lost 23 of
  86,399 (71 before), because its senders see little loss while its output is congested.
- **Data congests a slow link.** Letting the border announce itself as unready did not help at 0.7 Mbit/s (28 lost against
  23). A count by datagram type showed why: its flows had left within 0.4 s, but MTU tests, path tests and their
  acknowledgements then offered 3 Mbit/s. In 40 simulated runs, about 160 packets were lost. Stopping MTU tests and redundant
  copies under congestion left 74, and also telling the senders left 24. Resending for 2 s, and testing one failed port at
  a time, left none in 160 runs. Stopping all tests of source ports lost 5,041 packets when most ports were blocked.
- **Waiting packets keep their order.** One packet without any path then held up all others for its participant, until they
  expired too. A border that was cut off from one member lost 55 to 59 packets of another.
- **A false timeout costs only a resend.** On saturated CPUs, the 3,000-member lab counted 212,000 false failovers and as many
  resends as packets. From the third late acknowledgement within seconds, the timeout now grows.
- **Four source ports per worker are enough.** Blocking 6 of a border's 8 ports often blocks all four of one worker, which lost
  302 packets. Using eight all the time would halve the bundles, so the other four are spares.
- **A packet that a border has sent is safe from that border's failure.** Between virtual machines, power loss
  also destroyed the datagrams in flight: 114 to 173 packets at 200 ms. Keeping 300 ms of acknowledged packets
  everywhere would multiply the retained memory on short links. Each border instead stated its longest round trip.
- **That round trip is long enough.** Power loss still cost 2 to 7 packets when two borders in series shared the host, and a
  border that died 50 ms after its next hop lost 2 to 6. A border now states its resend timeout, or the longer time that
  a next hop in the same site has stated. Short links thus retain 90 ms of traffic instead of 20.
- **Four times the original rate is slow enough for those copies.** At 2 Mpps, a border failure then lost 0.1% to 0.2% of the
  packets. With a limit of 125,000 copies per second it loses none.
- **A budget that refills with time is harmless.** Resends then added 26% under overload. Acknowledgements
  that rode on data into an overloaded queue raised that to 38%. Both are gone. A quarter per packet plus the
  reserve still gave 27% to 33% over 15 s on real processes, so the budget is a sixth.
- **One acknowledgement stream per pair of workers.** The simulation exceeded the receiver's stream limit.

## Path MTU

Dropping a large packet and sending Packet Too Big loses that packet, and all of them where the host ignores
ICMP. Routers instead split the packet and also send the message. Each fragment has its own tag, so that
nobody can spoil a reassembly, and only a complete packet is acknowledged, so an evicted one is resent.

## Idle and low rates

Cores used by the workers and probers of the 3,000-member lab, on 24 virtual CPUs of an AMD EPYC, one run each:

| | Idle | 20,000 packets/s and as many spoofed |
|---|---|---|
| Detection | 0.33 | 8.53 |
| Recovery, each router polling once per second | 0.77 | 8.97 |
| Recovery, members every 6 s and borders every 2 s | 0.20 | 7.93 |

With fences and longer retention, and without spoofed packets, recovery took 0.16 and 9.14 cores, and detection 0.28 and 9.10.
Another benchmark shared that machine's 32 virtual CPUs during the run of detection.

Wake-ups are most of this. A receiver therefore acknowledges an isolated datagram at once instead of
setting a timer, and a worker reads only the sockets that `poll` reported.
