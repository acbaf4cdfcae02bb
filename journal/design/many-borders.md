# 64 borders per alliance

## Problem

With 3,000 members, 79% of all packets cross the top tier, and a top-level alliance needs about 200 million packets per second. An
alliance had at most 16 borders. No format set that limit. Every border was a witness server, and every router connected to all of them.
With only the constants raised, a lab of two alliances with 64 borders had 22,000 connections, and was not ready after 180 s on 2 CPUs.

## Witness servers

| Option | Assessment |
|---|---|
| The first five borders | A prototype was ready in 9.9 s on 2 CPUs. Three dead borders among the five stop every change for good. |
| A new list of servers in the state | It needs a field, a rule for each command that adds or revokes a border, and its own proof. |
| List the surplus borders as dropped | **Built.** |

The leader already drops a silent border and appoints it again. A change of servers is the same step, so the rules for witness sets,
confirmation and settlement are unchanged. `limit_selection` keeps at most five undropped borders of a participant from version 5, whatever a
leader proposes. A participant with up to five borders behaves exactly as before. The activation keeps the first five that were not dropped.

- The leader keeps a server for as long as it runs, because a router with an old state knows only the old servers. A former server
  still answers such a router.
- It replaces a drained server. Otherwise the third drain would be refused while 59 borders were idle.
- The state names no carriers. The /24 or /48 of the control endpoint stands for one.

**Cost.** Five servers tolerate fewer simultaneous failures than 16. If the failed ones are a quorum, changes wait for them or for
`witness off`, however many other borders run. That takes three servers in an alliance without other participants, and all five beside six
auxiliary votes. Failures that are 4 s apart are replaced one by one. Traffic needs no witness while the registry works.

The lease model has four new cases, in which a set replaces one or most of its primary witnesses. Five servers with a restart
did not finish in 100 s on a busy machine, so the cases have three. `simulation --borders 7` had no failure in 24 schedules.
Two later ones exceeded its limit of 23 hops, which assumed three borders that each return a packet. Both paths ended, and the limit now follows the number of borders.

## Relays and probes

A packet could pass the whole ring twice. Rings of up to 16 borders keep that, and their tests are unchanged. In a larger ring, a border relays
only to the first available sibling after each quarter, and a packet makes at most three hops. The previous hop still tries every border for a
returned packet.

I first limited all probes of siblings to those three. That was wrong. With 32 of 64 borders cut off from a member and from the other 32, it lost 938
of about 15,000 packets, because each border found the siblings beyond the cut one timeout at a time. The full ring lost none, and neither did the short
ring with all probes. A border therefore probes every sibling when a whole participant has failed, and three when one of its routers has.

## Balance

1,024 buckets suffice: 16 per border. The first test of the balance used one pair of addresses, and the busiest border had 2.1 times the mean. After the
first hop, the 8 bits of the lane stand for the ports, so one pair has 256 groups of flows. With 256 pairs, the simulation gives 1.10.

A lab with 64 borders in each of two alliances, 143 processes, first gave 2.1 to 2.9. Four kills of a border lost none of 300,000 packets. We suspected the preference
for near routers, and that was wrong. There were two causes.

**The workload.** The largest of `lab load`'s 65,536 flows has 2.4% of the packets, which alone is 1.54 times a border's mean. The median border had 0.93, and only two or three
were far above it. No rule that keeps a flow on one border can reach 1.25 with that load, so `--flow-exponent 0` now gives equal flows.

**The load shedder on a saturated host.** It took the wait for a CPU for a queue, and withheld up to 96% of each border's flows, at random times. It now ignores round trips while
the own worker lacks CPU time, as the preference for near routers already did. These are runs of 6 s with equal flows on 6 shared CPUs, at a median delay of 32 to 164 ms.
Each range covers both alliances, twice at 10,000 packets/s and once at 200,000.

| Rule | Busiest against the mean |
|---|---|
| Before | 1.31 to 2.23 |
| Without the preference for near routers | 1.27 to 2.49 |
| The mean load omits routers without recent samples | 1.20 to 2.04 |
| Without shedding | 1.07 to 1.12 |
| **No queue is inferred while the own worker lacks CPU time** | 1.08 to 1.12 |

On 12 CPUs of their own, the old rule gave 1.10 to 1.17 up to 50,000 packets/s, and up to 1.82 at 500,000.

## Several workers

One host with 8 CPUs cannot run 128 borders with four workers each. They have 131,000 channels, and each channel starts with probes and an MTU search.

| Packets/s, in this order | Datagrams in 6 s | Lost | Busiest against the mean |
|---|---|---|---|
| 10,000, from the start | 2.9 million, with the lab's start | **65%** | 2.8, 2.9 |
| 10,000 again | 560,000 | 0, at a median delay of 69 ms | 1.11, 1.24 |
| 300,000 requested | 1.3 million | **65%** | 1.12, 1.20 |

A run beside other work lost 41% to 57%. A border on a host of its own has only 1,024 of those channels, but that case is unmeasured. Sharing the MTU of a peer among
its channels would remove most of the start's datagrams, if they are the searches; they were not counted by type.

On 8 idle CPUs, the nearly final release lost nothing in the same first load, at a median delay of 3.9 ms. That is one run, with eight members in each alliance, and no change is known to explain it.

## Not measured

[48 borders on hosts of their own](separate-hosts.md#12-and-48-borders) carry 3.8 times what 12 do. Not measured are several workers there, at a high rate. `NextHopSelector::update_candidates` is quadratic in the borders, and each change
of a rating hashes 65,536 pairs of bucket and border. Both run on a worker, so profile them first.
