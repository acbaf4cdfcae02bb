# The socket path with recovery

## Problem

After the datagram format with acknowledgements, quick `imix` runs fell from over 4.6 Mpps to about 3.3, and half of
them read 0.1. The 3,000-member lab had never been offered its target of 100,000 packets/s.

All figures are from virtual machines with 32 CPUs of an AMD EPYC.

## The benchmark's peers

The sink did not behave as a peer does, in two ways. Both were fixed together, so their shares are unknown.

- It spread a stream's 8 source ports over several sockets, which any thread could read. The parts of a split packet
  could reach two threads, and were then never joined. A stream now has one socket and one thread.
- It exited as soon as the last packet had arrived, without acknowledging it. The router started each trial with
  failed peers and an MTU of 1,280 bytes, so it split the large packets. The sink now stays for 40 ms.

Before, trials at 0.2 and 0.6 Mpps reordered up to 251 packets, and one fails a trial. Afterwards a whole quick run
reordered none, even at a load average of 90.

## Against the release and the baseline

These are Mpps under overload for 1 s with real prefixes, as the median and range of 5 rounds in random order. Each
commit ran its own benchmark program. The three roles ran at the same time, on separate CPUs.

| Workload | Role | c96ad83 (baseline) | f7c78c7 (release) | ac58efe |
|---|---|---|---|---|
| `imix` | ingress | 4.10 (4.02 to 4.62) | 5.03 (4.76 to 6.41) | 3.65 (3.49 to 4.20) |
| `imix` | border | 3.65 (3.37 to 3.99) | 5.21 (4.52 to 5.63) | 2.91 (2.80 to 3.15) |
| `imix` | egress | 3.21 (2.94 to 3.88) | 4.42 (4.14 to 4.96) | 3.64 (3.47 to 4.13) |
| `plain` | ingress | 0.083 (0.064 to 0.109) | 0.205 (0.192 to 0.228) | 0.200 (0.173 to 0.216) |
| `plain` | border | 0.082 (0.071 to 0.098) | 0.192 (0.174 to 0.240) | 0.193 (0.181 to 0.203) |
| `plain` | egress | 0.078 (0.074 to 0.091) | 0.188 (0.173 to 0.209) | 0.176 (0.172 to 0.198) |

So `imix` is 18 to 44% slower than in the release, and still above its target of 2 Mpps. `plain` is all kernel time,
and did not change. The baseline's `plain` includes waking a sink that blocked ([load-measurement.md](load-measurement.md)).

For 22 s without loss, ac58efe held 3.33, 2.77 and 3.39 Mpps of `imix`. On another machine, the border of 64403fb held
2.64. The searches for its other roles ran out of time, after trials at 3.36 and 3.13 Mpps had failed in their last 3 s.

## Each change by itself

Each row is ac58efe with one change, on `imix` in the same rounds. The last column is a control, because no change
affects egress. Its medians differ by 17%, and a smaller difference in the other columns proves nothing.

| Variant | Ingress | Border | Egress |
|---|---|---|---|
| Batches of 32 KiB per path (kept) | 3.65 (3.49 to 4.20) | 2.91 (2.80 to 3.15) | 3.64 |
| 16 KiB | 3.83 (3.64 to 4.33) | 2.77 (2.71 to 2.97) | 4.23 |
| 4 KiB | 3.33 (2.79 to 3.55) | 3.27 (2.45 to 3.35) | 3.94 |
| One source port per peer instead of 8 | 4.71 (3.86 to 5.16) | 3.29 (3.11 to 3.83) | 3.60 |
| No copy of the packets for a resend | 4.22 (4.20 to 5.01) | 3.37 (2.91 to 4.28) | 4.23 |

Each source port costs a kernel traversal per batch, and the copy costs memory bandwidth. Together they are about the
whole loss of ingress, but only a part of the border's. Both stay, since recovery needs them. A border's profile has no
other single cause: tags take 12%, the encoder 11%, the rules and next hops 8%, and the kernel's two copies 10%.

We expected larger batches to win the source ports' cost back, and three first rounds showed 24% at ingress and 13% at
a border. Fifteen more on a busy machine gave, per CPU second, 3.26 against 2.88 Mpps at ingress and 2.36 against 2.43
at a border. So ingress gains about a tenth in each series, and a border nothing. A batch of 768 KiB and its output do
not fit the level 2 cache, which probably takes back what the traversals save.

Under ThreadSanitizer such a batch had made a worker look hung. A batch that takes over 5 ms is therefore followed by
one of the minimum size.

## Workers

With 8 workers, `plain` saturates at 1.34, 1.40 and 1.31 Mpps (ingress, border, egress; medians of 5). That is 6.7, 7.3
and 7.4 times one worker.

One member with a single worker sent 1 Mpps for 5 s through two borders with four workers each:

| Version | CPU time of the first border's workers, ms | Of the second's |
|---|---|---|
| f7c78c7 | 1,084, 0, 0, 0 | 1,048, 0, 0, 0 |
| With a lane in each packet's stamp | 634, 600, 604, 625 | 642, 609, 621, 607 |

## The 3,000-member lab

Here nearly every packet is a batch of its own, on each of six routers. At 50,000 packets/s and as many spoofed ones,
the host made about 700,000 context switches per second. A worker's time divides as follows:

| Work | Share |
|---|---|
| `sendmmsg`, without the next row | 20% |
| Queueing the datagram and waking its receiver | 15% |
| `poll` and the context switch | 25% |
| `recvmmsg`, including the attempt that finds the queue empty | 6% |
| Reading clocks | 3% |
| The router's own code | 27% |

No receive call is empty, because a worker reads only what `poll` has reported. Nearly every datagram on a slow channel
gets an acknowledgement of its own, which wakes the sender again.

Two variants ran beside the unchanged program, in labs of 450 or 750 members that were loaded at the same time:

| Variant | CPU time saved | Kept |
|---|---|---|
| `epoll` instead of `poll` | 0 to 3% in 7 runs | No. It would need new registrations for each replaced TUN device. |
| Acknowledgements do not wake a busy worker | 0 to 4% in 6 runs | No. It adds up to 2 ms to the measured round trips. |

Without acknowledgements, f7c78c7 took the same time in two of three runs (5.6 and 5.4 cores against 5.6), and more in
the third.

### The generator

The generator was one thread, and each packet wakes a router that then preempts it. It now gets more threads in a larger
lab. That was not enough. Linux divides CPU time among sessions first, each node is a session, and all of the load's
threads share one. With nodes and load on the same 24 CPUs, and a change every second:

| Load | Seconds | Offered, of 100,000 | Lost | Median delay |
|---|---|---|---|---|
| 16 generator threads | 60 | 96,085 | 0 | 16 ms |
| The same, with the nodes at nice 10 | 60 | 97,646 | 0 | 17 ms |
| 16 threads with real-time priority | 120 | 100,000 | 11% | 120 ms |
| 2 threads with real-time priority | 40 | 100,000 | 0.2% | 62 ms |
| The same, without session groups and with the nodes in `SCHED_BATCH` | 40 | 100,000 | 1.7% | 28 ms |

The first two rows look like a pass, but their generator paused whenever the routers were behind. A load that never
pauses shows a collapse: waiting for a CPU exceeds the timeout, and the routers resend. In 70 s they resent 7.0 million
packets, of which 5.6 million arrived as duplicates.

### The result

The target is missed. With `--node-cpus`, the nodes get 24 CPUs and the load gets 8 others, where it keeps its schedule
without a priority. These runs of 64403fb also have a timeout that grows after it has proved too short:

| Offered | Seconds | Cores, with the load | Lost | In the worst second | Median delay | 99th percentile |
|---|---|---|---|---|---|---|
| 70,000 | 60 | 22.2 | 888 (0.021%) | 715 | 5 ms | 1.2 s |
| 100,000 | 90 | 24.8 | 692,596 (7.7%) | 96,480 | 15 ms | 2.0 s |

Without changes, an earlier run of 20 s carried 100,000 packets/s with no loss, on 22.2 cores and without session groups.
So the steady load just fits, and the loss comes in episodes. Some are at the start of a run, when every channel tests
its peer and its MTU. We suspect that the others are portable joins, each of which makes all 3,393 nodes install
revisions at once; the two runs had 2 and 6. That was not confirmed.

Batching needs several packets per wake-up, and a member router here sees about 70 per second. A busy border could
sleep for a millisecond between batches, at the price of that delay on each hop. That option was not measured.
