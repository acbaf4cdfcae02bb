# Recovery instead of detection

## Problem

[Detection](failover.md) loses the packets in flight, so a border failure cost a round trip of its traffic
and broke P2 from about 20 ms. Probes also missed every fault that affected only data. A blocked 5-tuple
lost a third of the traffic without end, and a one-way cut lost 21,594 packets in 20 s.

Routers now acknowledge datagrams hop by hop and resend what is not acknowledged. The last router removes
duplicates by a stamp. Each decision below was tried in `tests/simulation/paths`, which runs the production
packet path on six routers in series.

## Which worker sees a copy

A copy must meet the record of its original. One option was to pass every resent packet through all
workers of the last router. We instead put a lane into the stamp, and every router selects the worker by it.
That needs no communication between workers, and also spreads one sender over all of a border's workers.

A datagram per lane would end bundling, so receivers report their worker count, and senders bundle per
worker. A restart with another count would then send an original and its copy to different workers. The
header therefore states the count that the sender assumed, and a mismatch is refused without an acknowledgement.

Between the routers of one member no such rule exists, because senders disagree about which router is up.
A home router per flow still duplicates when the original went to the substitute. Copies therefore pass
through all routers of the member. The price is that nothing lost before the last hop is recovered while
one of them is down. Skipping a silent sibling would let someone who cuts it off cause duplicates, and the
signed state cannot say that a router has no lease, since witnesses can renew one at any time.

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
- **A border's senders can tell when it is congested.** Letting it announce itself as unready after a second
  resend did not help at 0.7 Mbit/s (28 lost against 23), and was removed.
- **A packet that a border has sent is safe from that border's failure.** Between virtual machines, power loss
  also destroyed the datagrams in flight: 114 to 173 packets at 200 ms. Keeping 300 ms of acknowledged packets
  everywhere would multiply the retained memory on short links. Each border instead states its longest round trip.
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

Wake-ups are most of this. A receiver therefore acknowledges an isolated datagram at once instead of
setting a timer, and a worker reads only the sockets that `poll` reported.
