# The main job at full size

## Questions

The packet path, the rate controller and the failure detection were redesigned on one machine. That has no real round trips, no separate links and no host that can fail alone.

1. What do 3,000 members on five sites lose at 800,000 packets/s, beside a flood and churn? Release 0.4.0 lost 0.0116%.
2. At which rate does it break, and where does the time go?
3. What do the loss of a border's host and of a whole site cost at the peak, in packets and in delay?
4. How long do `trace`, `filter add` and `alliance status` take at that size?

## Method

The lab has the 3,000 autonomous systems with the most prefixes (440,239) in the shape 5x12x50, on sockets with one worker per router. Each top-level alliance is a site with nine hosts of 4 cores, and
three of 2 cores for its borders: 60 hosts and 210 cores, as for release 0.4.0. Round trips are 20 to 150 ms, the MTU is 1,500 bytes, and clocks differ by up to 400 ms. The network is a software tunnel on the hosts' own cores.

Packets are IPv4 IMIX between members with Zipf exponent 1, so the busiest member's router handles 22% of them. The flood has one spoofed packet per genuine one. Churn is five joins, seed changes and removals per second.
The generator and the script that makes the changes are those of release 0.4.0's runs, and are not in the repository. They count the loss of each pair of hosts, which `lab load` does not.
No run delivered a spoofed packet, a duplicate or a packet to the wrong member.

There were four sets of hosts, and **only runs on the same set compare:**

| Set | Build | Its worst hosts |
|---|---|---|
| A | 91ec7d3cd | Two with 45% steal time |
| B | 91ec7d3cd, and a draft of b3a057fc5 | None at first |
| C | b3a057fc5 | None |
| D | 2c706f5ea, whose rate control is the release's without ae617302f | One that starts its nodes in twice the time, and two to four with 30 to 50% steal time |

## The first run collapsed

Cells have the loss in 10 s. "Stalls" stops all nodes of two hosts for 45% of the time, for up to 1.2 s at once.

| Set | Build | 300,000 | 450,000 | 600,000 | 800,000 | 1,000,000 |
|---|---|---|---|---|---|---|
| A | 0.4.0 | 0 | | 0.0008% | 0.9% | 5.2% |
| A | 91ec7d3cd | 0 | **2.6%** | **44%**, 2.9% | **50%**, **30%** | **70%** |
| B | 0.4.0 | | | 0.85% | 0.015% | 11% |
| B | The fix | | 0 | 0 | 1.0% | 5.4% |
| B, stalls | 0.4.0 | | 0 | 0 | 1.0% | |
| B, stalls | 91ec7d3cd | | 0 | 0.0001% | **38%** | |
| B, stalls | The fix | | 0 | 0.12% | 1.2% | |

Release 0.4.0 loses only the packets of a saturated member. The new code lost everybody's. A border in front of a slow member spent half of its worker's time in `FairQueue::Origin::get_oldest_time`, which
scanned the queue for each packet. No lab on one machine had 3,000 sources behind one limit. The border then looked dead, its neighbours held and resent their packets, and the top-level borders saturated:
11 million resends for 6 million packets. b3a057fc5 removes the scan, and makes a limit cover measured stalls. The two were not measured apart here.

My first guess was the shorter timers of the failure detection. It was wrong: at 300,000 packets/s both releases had equally many false failovers and resends.
Stopping processes does not reproduce the loss at 450,000 of set A, presumably because real steal time also delays a host's network.

## Where the time goes

All rows are at 800,000 packets/s with the flood and churn. Those of set D alternated, for 30 s each, and their generators fell 1 to 3% behind.
The loss includes 20,000, 50,000 and 62,000 overflows of the receiving program in their first, second and fifth run. Release 0.4.0 refused each run's four joins with new prefixes, presumably because the script does not wait for the levels above.

| Hosts | Release | Lost | Delay (ms): half, 90%, 99%, last | User | Kernel | Tunnel | Steal | Idle | Sent (GB/s) |
|---|---|---|---|---|---|---|---|---|---|
| Earlier ones, 100 s | 0.4.0 | 0.0116% | 86, -, 477, - | 14% | 34% | 18% | 15% | 20% | 1.4 |
| C, 45 s | 0.5.0 | **0** of 36 million | 88, 152, 331, 1,439 | 16% | 36% | 18% | 11% | 19% | 1.4 |
| D | 0.4.0 | 2.2% | 112, 679, 2,439, 5,338 | 16% | 36% | 20% | 11% | 16% | 1.4 |
| D | 0.5.0 | 0.54% | 110, 330, 1,210, 4,439 | 17% | 36% | 19% | 12% | 16% | 1.4 |
| D | 0.4.0 | 6.6% | 113, 719, 2,449, 4,070 | 16% | 36% | 19% | 12% | 17% | 1.4 |
| D | 0.5.0 | 0.95% | 115, 482, 1,569, 4,900 | 17% | 36% | 19% | 12% | 16% | 1.4 |
| D | 0.4.0 | 2.8% | 107, 428, 2,036, 5,277 | 16% | 36% | 19% | 12% | 17% | 1.4 |
| D | 0.5.0 | 0.44% | 109, 357, 1,350, 3,442 | 16% | 36% | 19% | 12% | 16% | 1.4 |

Disks were 1% busy, although the hosts wrote 190 MiB/s in both releases. The routers took 73 cores in both, 57% of that in the kernel: 50 for the members, 19 for the regional borders and 4.5 for the top-level ones.
**A packet is thus no cheaper than in 0.4.0 here.** Most streams are sparse, so a datagram has few packets, and each costs a system call and a pass through the tunnel. The gain is in the behaviour at the limit.

**The limit** is the busiest member's one worker. On set C it was busy for 37 of 45 s, which gives 970,000 packets/s, and the lossless rate was 0.82 of that.
The least delay is that of the sites' distances, 35 ms for the median packet. At 1,000 packets/s the median was 42 ms.

**The last ones** were addressed to that member's host or to the slow host, in every run of set D: 61 to 92% of the lost packets, and a third to 97% of the slowest 1%.

| Set D, 10 s | 300,000 | 600,000 | 1,000,000 (931,000 sent) | 1,400,000 (1,184,000 sent) | 600,000, 9 s later |
|---|---|---|---|---|---|
| Lost | 0.042% | 0 | 0.66% | 25% | 0.039% |

**Open:** both small losses were in the second and third second of a new load, and all were addressed to the slow host. In the first, one regional border dropped them as `overload`. The same cost 0.12% on set B, towards a member that was neither
slow nor saturated. A limit seems to start too low, or to remain from the previous load. Release 0.4.0 lost 0.85% in one such start.

`lab load --rate 600000 --flood 13333` offered 581,000 packets/s on set D for 22 s, lost none, and named its generators as the bottleneck. It first failed at this size, because it read the 66 registries one after the other, and the
root's 11 MB too. It now reads only the regions, 16 at once, and needs up to 45 s. A repetition at 500,000 started too early, and has no result.

## Faults at 600,000 packets/s

Each fault is a silent partition, beside the flood and churn. The loss counts the packets between the hosts that remain.

| Fault | Release 0.4.0, on earlier hosts | Set C | Set D |
|---|---|---|---|
| The host of the busiest top-level border, for 12 s | 0 | 0 | 0 |
| The 99th percentile of the extra delay in the next second | 555 ms | 1,017 ms | 1,017 ms |
| A site with a replica of the root, for 22 s | 0.69% in 40 s, nearly all on one starved host | 0 of 24.8 million | 0 of 24.1 million |

The site of 0.4.0's run had the root's leader, which these runs did not check. On set D, the root refused three of eight joins with new prefixes, because a registry was unreachable.

**Open:** the site's own traffic lost packets for 5 s after its return. While it was cut off, its regional borders resent 9 to 11 million copies to their top-level borders, which had no way out.

### A power loss, on 12 borders

One member sends 50,000 packets/s to another on the same host, so that one clock measures the delay. Each border has a host with one core, 2 ms away. A trial lasts 5 s, and none lost a packet.

| Fault of one border's host | Longest delay (ms) |
|---|---|
| None | 30, 22, 15 |
| It falls silent | 52, 71, 71 |
| It loses power and boots at once, so its ports are closed | 73, 71, 73 |

The target is 50 ms and two round trips of extra delay. Over the median of 2 ms, it is **missed by up to 17 ms**, on hosts whose own jitter is 15 to 30 ms.

## Commands

Cells have the seconds for half, 90% and all of the runs of the whole command, on set D without load. Set A agreed within a factor of three.

| Command | Runs | Time |
|---|---|---|
| `trace` between random members | 225 | 0.13, 0.19, 0.30 |
| `alliance status` in a region | 45 | 0.06, 0.10, 0.19 |
| The same in a top-level alliance | 45 | 0.05, 0.11, 0.14 |
| The same at the root | 45 | 0.45, 0.74, 0.86 |
| `filter add` | 1 | 0.02 |
| Until each of 2,999 sources, which send 10 packets/s, drops at its own router | 1 | 0.24, 0.33, 0.43 |
