# Figures of release 0.1.0

These measurements are from f7c78c7 or earlier. That version detected failures instead of resending packets, had
one signature per state, and rebuilt its lookup table for each change. They were not repeated afterwards, so they
left the manual. Its packet rates are in `git show f7c78c7:docs/performance.md`.

## Promises

The figures are from three 30-minute runs of the history checker on
commit `94909c1`, each with 504 node faults, 74 of them at borders. None found a violation. The virtual
machines have AMD EPYC cores, and are joined by software tunnels with a 1,500-byte MTU.

| Machines | Placement | Options |
|---|---|---|
| One of 8 cores | The checker's senders share the cores, and reached 74% of their rate | `--seed 9 --rate 180000` |
| Six of 4 cores | Each has a member and two borders | `--seed 8 --rate 15000` |
| Twelve of 2 to 6 cores | Members and borders are on different ones | The same |

| Promise | Mechanism | Test | One machine | Six | Twelve |
|---|---|---|---|---|---|
| P1: no spoofed delivery | A tag over each packet under a key per router pair and epoch; a replay window; the sender must own the source | `federation/test_spoofing.py` | 0 of 515 million delivered | 0 of 65 million | 0 of 65 million |
| P2: under 0.01% loss | The timestamp selects the key; seed phases; failover; leases from witnesses | `federation/test_forwarding.py`, `failures/test_borders.py`, `failures/test_stalls.py` | 0.0030% of 725 million lost; 0.0042% in the worst minute, counting one failover | 0.0047% of 82 million; 0.0076% | 0.0059% of 82 million; 0.0093% |
| P3: saved changes last | Raft with fsync; the restart gate | `failures/test_replicas.py` | 0 of 4,707 changes lost; 0 of 14,855 reads stale | 0 of 4,638; 0 of 14,595 | 0 of 4,669; 0 of 15,085 |
| P4: removal and join within 20 s | Deltas; leases and confirmation | `federation/test_membership.py`, `failures/test_leases.py` | Slowest of 349 removals 11.8 s; of 335 joins 2.1 s | Of 343, 10.9 s; of 335, 12.2 s | Of 345, 11.1 s; of 333, 1.9 s |
| P5: safe restart within 10 s | No lease survives a restart; timestamps from before it are refused | `failures/test_router_restart.py` | Ready within 3.2 s | 3.1 s | 3.1 s |
| A drain loses nothing | Flows move first | `failures/test_borders.py` | 0 lost in 7 drains | 0 in 7 | 0 in 7 |
| Non-member traffic passes | Bare packets with unprotected addresses | `federation/test_forwarding.py` | 0 of 1.5 million lost | The same | The same |
| A flow keeps its order unless it moves | One next hop per flow; held packets | Counted by the history checker | 0.0005% reordered | 0.012% | 0.008% |

With up to five border failures in a minute, the worst minutes of the three runs lost 0.009%, 0.014% and 0.018%.

## Scale

The members below are random autonomous systems of a 2015 routing table (hadiasghari/pyasn) with all
their prefixes. Every node is a process. Each figure is from one run on virtual machines, whose speed
varies up to twofold. Between machines, packets cross a tunnel that shares their cores.

![Cost against the number of members](scale.svg)

### Hierarchy and flat alliance

Regions have 50 members; a flat lab has all in one region. Each lab ran on one 8-core machine,
except the 30,000.

| Members | 300 | 3,000 | 30,000 | 300, flat | 1,000, flat | 1,500, flat |
|---|---|---|---|---|---|---|
| Peers of a member router | 52 | 52 | 52 | 302 | 1,002 | 1,502 |
| Peers of a regional border | 58 | 88 | 88 | 305 | 1,005 | 1,505 |
| Ranges in the protected set | 1,018 | 11,917 | 67,879 | 1,018 | 4,567 | 6,380 |
| State of a member router (KiB) | 28 | 136 | 755 | 110 | 440 | 648 |
| Its proportional set size (PSS, MiB) | 2.5 | 3.1 | 8.6 | 3.6 | 6.8 | 9.2 |
| Routers that a join reaches | 53 | 53 | 53 | 303 | 1,003 | 1,503 |
| Control messages per join | 499 | 529 | 516 | 2,424 | 14,903 | 60,459 |
| Bytes per member for a portable join | 405 | 394 | 391 | 1,543 | 5,054 | 8,194 |
| Change saved, 99th percentile (ms) | 36 | 57 | 46 | 159 | 1,980 | 8,316 |
| Local change enforced, the same | 65 | 111 | 416 | 199 | 1,608 | 12,306 |
| New prefix enforced everywhere, the same | 167 | 1,522 | 979 | 290 | 3,853 | 15,653 |
| Whole portable join, the same | 291 | 1,865 | 1,482 | 775 | 6,489 | 27,432 |

Each time runs from the start of a command, so it includes the client's start and handshakes:

| Time | Samples | Until |
|---|---|---|
| Change saved | 200, without a pause | The command exits |
| Local change | 120 joins, seed changes and removals | The alliance's last router uses the revision |
| New prefix | 100 | Every router of the federation has acknowledged it, and the root knows that |
| Portable join | The same 100 | The prefix is delegated at each level, and the alliance's last router knows the member |

A new prefix costs each router about 2.5 ms of CPU, so its time mostly shows how many routers share a
core. A flat alliance of 2,000 still starts, but did not settle a new prefix within 30 s.

### The federation: 3,000 members, 195 borders, 198 replicas

| | Target | 30 cores | 18, shared with compilers | 8 cores |
|---|---|---|---|---|
| `lab up` until every node is ready | 60 s | 19 s | 21 s | 28 s |
| The same after killing every process at once | 60 s | 11 s | 17 s | 26 s |
| `lab status` | 3 s | 1.1 s | 1.2 s | 1.2 s |
| Idle CPU (cores) | 3 | 1.6 | 1.8 | 1.3 |
| Change saved: median, 99th percentile (ms) | 100 | 29, 62 | 66, **111** | 38, 57 |
| Local change enforced | 1,000 | 36, 99 | 89, 270 | 44, 111 |
| New prefix enforced everywhere | 1,000 | 270, 467 | 582, 780 | 983, **1,522** |
| Whole portable join | 1,000 | 380, 842 | 857, **1,267** | 1,226, **1,865** |

Bold figures miss their target. The lab has 13,173 threads, 11.0 GiB of PSS and 611 MiB of files.

| Idle, mean per node | Peers | PSS (MiB) | CPU (% of a core) | Control bytes/s, before TLS |
|---|---|---|---|---|
| Member router | 52 | 3.1 | 0.015 | 13 |
| Regional border | 88 | 4.8 | 0.18 | 27 |
| Top-level border | 50 | 7.9 | 0.12 | 27 |
| Regional replica | | 4.3 | 0.37 | 1,190 |
| Top-level replica | | 6.9 | 0.78 | 2,219 |
| Root replica | | 5.9 | 0.39 | 1,404 |

After changes, a member router's allocator keeps another 0.6 MiB.

| Change | Registries written | Routers reached | Pairs | Messages | Bytes per member reached |
|---|---|---|---|---|---|
| Join inside delegated space | 1 | 53 | 53 | 528 | 800 |
| Seed change | 1 | 53 | 53 | 725 | 981 |
| Removal | 1 | 53 | 53 | 541 | 685 |
| Join with a portable prefix | 66 | 3,195 | 53 | 18,719 | 400 |

Messages and bytes are the excess over the idle rate.

The 3,000 largest networks (420,737 prefixes) are ready after 49 s on 18 cores and forward without loss
at 2,000 packets/s, in 23.5 GiB of PSS and 2.3 GiB of files. A member router then has 6.1 MiB, and about
8 after many changes, which exhausted a machine with 32 GiB.

`tests/lab` covers uneven shapes: regions of 5 and 400 members, a member with 10,000 prefixes, 50 joins
at once, and a region that is attached and removed under load.

### Churn

Zipf traffic between the 3,000 members at 20,000 packets/s and as many spoofed ones, on 18 cores.
There is a join, removal or seed change every second, and every 30 s a border or a leading replica
is killed for 10 s. In 10 minutes, none of 12 million spoofed packets was delivered and none of the
600 saved changes was lost.

| | Sent | Lost | Loss |
|---|---|---|---|
| Total | 10,762,740 | 107 | 0.0010% |
| Worst minute | 994,020 | 36 | 0.0036% |
| Worst second | 17,500 | 33 | 0.19% |
| Worst member | 534 | 1 | 0.19% |

The run keeps about 13 cores busy. On 8 cores, pass `--rate 5000` in `LAB`.

### Sixty machines in five sites

Each top-level alliance ran on twelve 4-core machines (`lab create --hosts`), with round trips of 20
to 80 ms between sites, a 1,500-byte MTU and 500 ms of clock skew. All were ready within 5 s. For each
row, `lab load` sent 20,000 packets/s between the members that the fault would not stop. None of
4.8 million spoofed packets was delivered. These routers did not hold packets.

| Event | Seconds | Lost | Reordered | Failovers per router and minute: member, regional border, top-level border |
|---|---|---|---|---|
| None | 60 | 0 | 0.005% | 1, 34, 98 |
| The site with `/t0` and a root replica is cut off for 45 s, and returns | 83 | 0 | 0.007% | 3, 50, 106 |
| A machine with a top-level border, 4 regional borders, 4 replicas and 48 members is destroyed | 53 | 338, in one second | 0.03% | 2, 48, 120 |
| The site with `/t0` is destroyed | 60 | 0 | 0.006% | 3, 52, 91 |

The second and third rows omit the first 7 s, when one site's receivers had not yet started.

**The destroyed machine cost 0.028% of a minute's packets, which misses the 0.01% limit**: packets to a
distant border are lost for at least a round trip. The failovers of the first row are all
false. They lose nothing; the hypervisor withheld 5% of these machines' CPU time.

### 30,000 members

Ten such federations under one root make four levels, 378,997 prefixes and 33,963 processes. On a
hundred 4-core machines every one was ready within 43 s. The column above counts the routers and
messages of all machines. Its memory, and the times of local changes and whole joins, are those of the
routers on the measuring machine, a tenth of each region.

| | Member router | Regional border | Third-level border | Top-level border |
|---|---|---|---|---|
| Peers | 52 | 88 | 53 | 44 |
| State (MiB) | 0.7 | 1.6 | 2.1 | 5.1 |

Four blocks submitted at once were enforced by all 31,980 routers after 1.4 and 1.5 s, with no election
and no lost lease. A first such round, 11 s after the last node became ready, took 7.2 s.

### Overload

The 3,000 members were confined to 3 cores
together with 600 busy loops for 30 s, and 1,954 routers lost their lease. Four new blocks that had been
waiting were complete 27 s after the loops ended.

## Command times

These are medians of 5 runs, in
milliseconds, with all nodes on 8 virtual CPUs of an AMD EPYC. Speed varies between such machines by up
to a factor of 2. The federation is `5x12x50` with real prefixes: 3,393 processes. The large root is
the small lab's, with 3,000 more members that have 420,737 real prefixes and no routers.

| In the root | Small (`2x1x2`) | Federation | Large root |
|---|---|---|---|
| `member list` | 27 | 35 | 120 |
| `member list --json --verbose` | 27 | 106 | 751 |
| `prefix list` | 29 | 52 | 603 |
| `registry backup` | 35 | 42 | 227 |
| `seed rotate` | 32 | 87 | 86 |
| `member remove` | 39 | 47 | 108 |
| `prefix import` of 1,000 prefixes from 76,803 rows | 103 | 162 | 202 |
| `member add` with a new block | 58 | 1,134 | 158 |
| `lab attach`: creates, adds and attaches an alliance with a new block | 941 | 2,756 | 1,531 |
| A new block right after `router revoke`, of a running router | 15,077 | 15,069 | 15,015 |

| In a region | Small | Federation |
|---|---|---|
| `lab join`; in the federation it needs a new block | 58 | 2,107 |
| `router status` | 14 | 16 |
| `router drain` | 33 | 446 |
| SIGTERM until a border has drained and exited | 513 | 531 |
| `router rotate-key`, with 1.5 s in which both keys are valid | 1,721 | 1,771 |
| `replica replace` right after the replica is killed, with any election | 1,591 | 1,680 |
| Start of the replacement until it is ready | 259 | 261 |
| `registry recover` | 37 | 69 |
| Start of the recovered replicas until they are ready | 313 | 312 |

## Before and after the second signature

These are medians of 3 runs of `lab up --shape 5x12x50` on 32 virtual CPUs.

| | Release 0.1.0, with one signature | 20b9440 |
|---|---|---|
| Idle CPU (cores) | 1.06 | 1.40 |
| Proportional set size (GiB) | 8.2 | 8.9 |
| `seed rotate` in a region (ms) | 33 | 41 |
| `member remove` in a region (ms) | 36 | 38 |
| `prefix add` of a new block at the root (ms) | 265 | 327 |

## Failures under release 0.2.0

These tables were in `docs/failures.md`. They were measured on virtual machines with 3 borders per alliance, and not repeated
for the later releases.

### Failed borders and links between three sites

The lab has three top-level alliances, each with one region of two members. It runs on
[nine machines](../../docs/lab.md#several-hosts) with 4 or 5 cores each, three in each site. Each router has two workers, and the
clocks differ by up to 500 ms. The links are software tunnels with a 1,500-byte MTU. The round trip between the
sites is 2, 20, 80 or 200 ms, plus up to 1, 5, 10 or 20 ms of jitter.

The members send each other 2,400 numbered packets/s in all. A fault lasts up to 3 s, and recurs every 6 s at
changing borders. Each fault has 24 trials at each round trip. In 12 of them each alliance is in one site, and in
the other 12 it is spread over all three.

The last four columns give the longest delay of any packet at each round trip. The delay is in milliseconds above
the median between the same two members. It includes stalls of the machines, which delayed plain UDP by up to 103 ms.

| Fault | Packets lost | 2 ms | 20 ms | 80 ms | 200 ms |
|---|---|---|---|---|---|
| A border is killed | 0 | 87 | 105 | 230 | 445 |
| A border hangs, and resumes with its backlog | 0 | 96 | 104 | 218 | 436 |
| A host is cut off, and its two borders and two replicas are killed | 0 | 146 | 160 | 248 | 482 |
| That host receives nothing | 0 | 141 | 187 | 248 | 625 |
| One such host loses power about every 10 s, and is finally destroyed | 0 | 103 | 152 | 232 | 379 |
| A border cannot send to one member | 0 | 90 | 126 | 255 | 463 |
| A border cannot send to the next alliance's borders | 0 | 361 | 397 | 565 | 803 |
| A border is cut off from one site | 0 | 342 | 402 | 394 | 791 |
| One of a border's source ports is blocked | 0 | 82 | 206 | 210 | 535 |
| A border's clock steps by 1.2 s | 0 | 42 | 32 | 98 | 325 |
| A border's link loses 1% each way | 0 | 139 | 192 | 259 | 610 |
| It loses 10% each way | 0 | 338 | 381 | 527 | 732 |
| It is capped at 10 Mbit/s (30,000 packets/s, first 12 trials only) | 0 | 744 | 591 | 544 | 620 |
| It is capped at 0.7 Mbit/s | 13 in 96 trials | 2,232 | 1,446 | 1,537 | 2,675 |

The caps count every datagram as 420 bytes. Under the lower cap, probes and acknowledgements alone can fill the link.
In some trials of the site cut, the blocked port and the higher cap, no packet had to be resent.

### Delay without a fault

Here the sites are 20, 50 and 80 ms apart, and the members send 1,200 packets/s for 69 s. The best path is the
lowest sum of the plain UDP delays over all choices of borders. Each figure is the range of the median round trips of
all pairs of members, in milliseconds.

| Layout | Between the members' sites | Best path | Measured |
|---|---|---|---|
| Each alliance is in one site | 20 | 19.5 to 19.6 | 21.2 to 21.3 |
| | 50 | 49.5 to 50.0 | 51.3 to 51.6 |
| | 80 | 79.5 to 79.9 | 81.4 to 81.7 |
| Each alliance is in all three | Same site | 1.3 to 1.6 | 1.9 to 2.3 |
| | 20 | 19.4 to 19.7 | 21.2 to 21.6 |
| | 50 | 49.5 to 49.7 | 51.3 to 51.8 |
| | 80, or 70 through the third site | 68.6 to 68.8 | 70.9 to 75.6 |

Traffic can take one more hop inside a site than the best path does. That hop took about 1.5 ms here.

### TCP

These labs run on two machines, with the jitter stated above. In each case a router is killed four times and
stopped four times. The TCP connection uses CUBIC, is paced at 50 Mbit/s, and crosses a `2x1x1` lab with `--tun`.
TCP treats the reordering during a recovery as loss, so it retransmits segments that arrive nevertheless.

| Failed router | Measure | 20 ms | 80 ms | 200 ms |
|---|---|---|---|---|
| The remote top-level border of a TCP connection | Retransmitted segments, median | 48 | 403 | 8 |
| | Throughput in the worst 0.5 s, median | 81% | 67% | 45% |

### High load and registry failures

All rows but the last are from one machine.

| Failure | Method | Result |
|---|---|---|
| A border is killed or stopped at 2 million packets/s | `python3 -m bench.failover --members 2 --rates 2000000` | 0 of 61 million packets are lost on 32 cores. The longest delay is 155 ms. |
| Every registry is down for 5 minutes, at 1,000 packets/s | `make test-long` | No packet is lost. |
| Replicas are killed, paused, wiped and restored 1,000 times | `make test-long` | No packet or change is lost, and no read is stale. |
| All machines lose power twice, while each registry saves about 20 changes per second | A `2x1x3` lab on six machines | No acknowledged change is lost. All nodes are ready 3.1 s after their start. |
