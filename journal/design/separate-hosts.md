# The federation of release 0.5.0 on separate hosts

## Questions

One machine has neither the memory for 10,000 members nor separate links.

1. Do 10,000 members with 1.3 million prefixes start cold within twice the limit, and which phase is the longest?
2. Do 1,000 simultaneous joins with new prefixes all complete within 20 s at that size?
3. With each border's link capped, do 48 borders carry at least 3.6 times what 12 do?
4. What stops 30,000 members?
5. Does a real control plane recover within 10 s from a minute without CPU time? The starved processes block the file system of
   their whole machine, so this needs a host of its own.

## Method

The hosts are virtual machines with AMD EPYC processors, whose network is a software tunnel on their own cores, with an MTU of 1,500 bytes. The hypervisor withheld 7 to 12% of the
CPU time. Each top-level alliance is one site, at round trips of 20 to 150 ms. The members are the largest autonomous systems of a 2026 table, whose prefixes
were split at random into 1.3 million. Clocks differ by up to 400 ms. Every host has 4 cores and 250 nodes, which one script starts in the order replicas, borders, members.

| Members | Shape | Processes | Hosts | Memory of all nodes |
|---|---|---|---|---|
| 10,000 | 5x40x50 | 11,233 | 45 | 118 GiB |
| 30,000 | 5x10x12x50 | 33,933 | 135 | 309 GiB |

## Cold start

Cells have the seconds until half, 90% and all of the routers had finished. The column for 0.4.0 had 541,000 prefixes. Its 30,000 members, on 85 hosts, never finished.

| Phase | 10,000, release 0.4.0 | 10,000, the third of four runs | 30,000, one run |
|---|---|---|---|
| The process has started | | 4.2, 8.8, 15.2 | 5.2, 10.1, 23.7 |
| From its start to its first lease | | 1.2, 1.7, 15.5 | 1.3, 2.4, 13.9 |
| Ready | 9.1, 23, 63 | 7.8, 12.7, 18.3 | 8.3, 13.1, 26.7 |

The last router of the four runs was ready after 19.2, 16.6, 18.3 and 17.5 s.

| Until the 90% | User | Kernel | Tunnel | Steal | Idle | Disks busy | Sent |
|---|---|---|---|---|---|---|---|
| 10,000 | 38% | 42% | 8% | 8% | 6% | 2% | 3.4 GB |
| 30,000 | 32% | 41% | 8% | 10% | 9% | 3% | 9.9 GB |

**The limit** was 15 s for 10,000 members and 21 s for 30,000, as the time to move one copy of each state of 0.4.0 at 19 MB/s per host. The start takes 1.1 to 1.3 times that.
States now have a quarter of those bytes, so the limit has fallen to about 4 s. Loading the program 250 times takes 0.8 s, and a router then waits 3 s, which gives about the same. **Against that limit, the start takes 4 to 5 times as long.**

The hosts are busy, and do not wait. A member router takes about 100 ms of CPU time until it is ready, half of that in the kernel, whose largest item is clearing new pages. Each decodes
120,000 protected ranges and builds their table, with a peak of 30 MiB, of which 9 remain. That matters only where 250 routers share 4 cores.

The last ones were members on the slowest hosts, whose processes started last: two hosts had 79% of the last 1% with 30,000 members. With 10,000, the borders come next, after 12 to 15 s.
They start first, so they do not finish first as intended. Each top-level leader there serves 240 borders and replicas with 7 MB, on a fair part of a saturated host. That cause is inferred.
No packet was lost from the 18th second on in the first run with 10,000 members, or from the 25th with 30,000.

## 1,000 joins with new prefixes

The joins run under 20,000 genuine and as many spoofed packets per second, of which none was lost or delivered. No join was refused. Each command starts when the previous level has saved its own.
"Priority" raises the scheduling weight of the replicas above the regions, which stands for a core of their own. Without it, each root replica gets 0.4 to 0.5 cores.

| Members | Priority | Saved at the root | Saved in the region | First packet delivered |
|---|---|---|---|---|
| 10,000, release 0.4.0 | No | | | 13.7, 17.0, 19.0 |
| 10,000 | No | 9.4, 13.7, 13.9 | 11.2, 16.7, 20.9 | 14.5, 17.3, **20.9** |
| 10,000, with a profiler on the root's replicas | No | 15.6, 27.6, 28.3 | 17.6, 28.7, 30.3 | 20.6, 29.8, **30.7** |
| 10,000 | No | 17.1, 20.6, 21.9 | 18.1, 24.8, 29.8 | 22.9, 25.5, **29.9** |
| 10,000 | Yes | 8.4, 12.3, 13.5 | 10.2, 14.0, 17.6 | 15.0, 16.3, 17.8 |
| 30,000 | Yes | 6.0, 7.4, 9.2 | 7.8, 9.5, 12.0 | 10.8, 11.8, 12.9 |

The goal of 20 s holds only with the priority. **Without it, these runs are slower than the one of 0.4.0,** which had 541,000 prefixes and other hosts, so a regression is not excluded.
The root saves 45 to 110 joins per second, while the hosts are a third idle. [What delays a join](join-delays.md#1000-joins-at-once) has its profile. The two last runs of 10,000 members also had the read that
makes a command repeatable, which the others lacked. It opens connections of its own, and so doubles the handshakes. Its cost was not isolated, and sharing those connections is the first thing to try.

[Later runs](join-delays.md#the-roots-time-per-join) share those connections.

**The next limit** is thus the one thread of the root's replicas, and not the number of members. A root administrator avoids it by adding many prefixes in one command.

## 12 and 48 borders

Ten members send 65,536 equal IMIX flows each to ten others, through the borders of one alliance. Each border has a host with one core, whose link is capped at 20 Mbit/s. A trial lasts 22 s, and each ran once.

| Borders | Packets/s | Lost | 99th percentile of the delay (ms) | Busiest border against the mean |
|---|---|---|---|---|
| 12 | 48,000, 54,000, 57,000 | 0 | 59, 82, 88 | 1.03, 1.09, 1.05 |
| 12 | **60,000** | 0 | 155 | 1.04 |
| 12 | 63,000 | 0.26% | 394 | 1.04 |
| 48 | 192,000 | 0 | 73 | 1.16 |
| 48 | **216,000** | 6 of 4.75 million | 394 | 1.14 |
| 48 | 228,000 | 1.6% | 587 | 1.14 |
| 48 | 240,000 | **43%** | 2,282 | 1.24 |
| 48 | 252,000 | **45%** | 2,617 | 1.10 |

48 borders carry 3.6 times what 12 do, with steps of 5% between the rates.

**Beyond that, 48 borders collapse, and the cause is unknown.** The loss grows for about 10 s, to two thirds of the packets, so that less is delivered than at half the rate. Twelve borders had no
such collapse at the same rate per border. The members' hosts had 6 cores each, and their load was not recorded. The one run that was to record it sent no traffic. Suspect resends and relays between the borders first, because those
share the capped links.

### After the fix of that collapse

4125fe3aa sends no copies, fragments or relays into a full queue. Each column is one set of hosts, the first with a draft of that commit and the second with 2c706f5ea. Cells have the loss in 22 s.

| Borders | Packets/s | First set | Second set |
|---|---|---|---|
| 12 | 66,000 | 0 | 0 |
| 12 | **69,000** | | 0 |
| 12 | 72,000 | 1.2% | 0.75% |
| 12 | 78,000 | 8.8% | |
| 48 | 216,000, 228,000, 240,000 | 0.05%, 0, 0.011% | |
| 48 | 252,000 | | 0 |
| 48 | **264,000** | 0.004% | 0 |
| 48 | 276,000 | | 2.4% |
| 48 | 288,000 | 6.6% | 12% |
| 48 | 312,000 | 21% | |

48 borders carry 3.8 times what 12 do. Beyond their limit they still deliver less as the load rises: 247,000 of 312,000 packets/s, and the loss grows for 15 s. The losses below the limit on the first set
came in one episode of 2 to 5 s each, and were not traced.
