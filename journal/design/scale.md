# Running the whole federation

The question was which costs grow with the federation. Unless stated, figures are for 3,000 real
networks (3,393 processes), one run each.

## What grew, and what was done

| Problem | Evidence | Change | Result |
|---|---|---|---|
| Creating keys | 8.9 s, with 90 s of CPU, 88% of it in the read-write locks of OpenSSL | One thread, and no reading back | 3.7 s, with 4.3 s of CPU |
| Starting processes | 56 s on a busy machine: each `fork` waited for its child's `exec` | One error pipe, read once | All of `lab up` in 13 s, but on a quiet machine, so the gain is not isolated |
| Forking with 420,000 prefixes | 114 s in the kernel, at a load average of 200 | `malloc_trim` first | Not measured |
| Idle CPU | 4.8 of 32 cores: replicas 1.7, borders 1.6, members 1.5. A regional replica handled 75 messages/s. | Slower idle probes; lease renewals served in rounds | 35 messages/s and 1.1 of 32 cores. The changes were not measured apart. |
| A new prefix | Each router receives about 360 bytes but rebuilds everything | Shared chunks | [state-distribution.md](state-distribution.md) |
| Reads by the lab | A portable join, and `lab up` every 4 s, read whole ledgers, the root's included | A read can name the addresses that it needs | Not measured alone |
| Overload | It sustained itself | Two feedback loops removed | [overload.md](overload.md) |

Parallel key generation was a wrong guess. So was a fixed ephemeral port range: on a machine whose
range starts at 16384, sending sockets took the ports of nodes that had not started yet.

## Rejected: returning memory after a change

A member router's private memory grows from 3,238 to 3,841 KiB over twelve new prefixes, because the
allocator keeps what the replaced tables used (a 50-member lab with the address space of 3,000).
`malloc_trim` after 3 s without a change gave 2,878 and 3,184 KiB. It was left out: the 4 MiB target holds
without it, and it locks the prober's arena, with an effect on failover that was not measured.

## Failover between sites

The first run, on 2-core machines with a fixed 3 ms heartbeat allowance, reordered 2.4% of the packets
and lost 26 and 51 when a site left and returned. Three things then changed together: the allowance
adapts to jitter, the machines have 4 cores, and the flood is 20,000 packets/s in all instead of per
host. Reordering fell to 0.005% and the site's loss to 0. The destroyed machine still costs the same
(364, then 338 packets), because that is the round trip.

## Churn runs

| Cores | Packets/s | Loss | Worst minute |
|---|---|---|---|
| 30 | 20,000 | 0.0011% | 0.0033% |
| 18, shared with compilers | 20,000 | No result | |
| 18 | 20,000 | 0.0016% | 0.0049% |
| 8 | 5,000 | 0.0018% | 0.0072% |
| 8 | 2,000 | 0.0016% | 0.0059% |

In the second run one `lab status` showed no leader or no forwarding border, so the script could not
select a node to kill, failed and lost its report. CPU starvation is the likely cause, but was not
established. The script now selects any node in that case.

With release 0.2.0 on one machine, with 24 virtual CPUs for the nodes, the run lost 0.021% at 70,000 packets/s and 7.7% at 100,000.
Both loads overloaded the machine at times.

## False alarms

The first run on 60 machines reported 123,867 spoofed deliveries. The flood replays validly tagged
datagrams whose first copy must arrive, and every host numbered those from 0, so a sink took two
hosts' first copies for a replay. With numbers interleaved by host, the same routers, seed and rates
gave 0 in 42 million. The first run, which had the destroyed machine, says nothing about spoofing.

Two later runs lost 29,736 and 43,542 packets in their first 7 s, at least 20 s before any fault. The most
distant site needed over 20 s to read the registries and bound its sinks after the common start time.
`lab load` now refuses a start time that has passed.

One measurement of portable prefixes and restart on 32 cores overlapped a second federation by
mistake (1.3 s median, 3.5 s worst; 28 s) and is not published.

## Cold starts on many hosts

We expected to need an ordered start, with the replicas first. The federation on 40 hosts was ready about 5 s after its hosts
started together. It was ready within 7 s of the last host when they started over 53 s, with the top-level borders first.
So the lab has no such order.
