# Split packets fill their datagrams

## Problem

Six socket routers lost 14% to 22% of 2 Mpps on 10 CPUs. A tenth of those packets has 1,500 bytes, so each hop splits and joins them. Their two
fragments of 800 bytes ended the run of equal datagrams that segmentation offload needs, and each run costs a kernel traversal.

## Where the time went

All figures are from virtual machines with 32 CPUs of an AMD EPYC (Zen 5). The lab is `--shape 2x1x2 --borders 1 --workers 3`, and an independent
generator and sink share the routers' CPUs. The packets have a mean of 374 bytes. The table has shares of the routers' samples in `perf`, on 10 CPUs
of a busy machine. It omits functions under 0.5%, which are mostly the kernel's work per message.

| Work | 0.4.0 | Now |
|---|---|---|
| The kernel's two copies | 8.1% | 13.1% |
| Copies in user space, with reassembly | 11.2% | 8.8% |
| Tags, with the retention copy | 5.4% | 8.9% |
| Zeroing new pages | 3.1% | 6.2% |
| All of the kernel | 64% | 54% |

The limit is the copies and the tags, which are 31% of 7.4 cores. That is 190 ns per packet and hop, against the measured 615.

## Options

An idle machine ran each variant for 5 s, in three alternating rounds. Each variant includes the one above it, and the last two are alternatives.

| Variant | Loss on 10 CPUs, % | Routers' cores | UDP messages per packet | Loss on 7 CPUs, % |
|---|---|---|---|---|
| 0.4.0 | 14, 14, 22 | 9.0 to 10.3 | 0.29 to 0.32 | |
| Cheaper reassembly | 0, 11, 16 | 8.4 to 9.5 | 0.31 to 0.34 | |
| Trains: the fragments of a batch follow its other datagrams | 0.11, 0.13, 0.34 | 7.2 to 7.6 | 0.11 to 0.13 | 1.1, 6.9, 7.3 |
| **Parts fill the datagrams** (9 runs on 10 CPUs) | 0 in 5; 0.003, 0.006, 0.009, 0.24 | 7.3 to 7.6 | 0.10 to 0.12 | 0.4, 5.7, 6.7 |

- **Cheaper reassembly.** `accept_fragment` was a border's top function because GCC 12 compiles `std::ranges::copy` of bytes to a scalar loop. A
  joined packet now stays in the reassembler's buffer until the batch ends. We had blamed the containers.
- **Trains** need no new format. The prototype gave the fragments a source port of their own and ignored the order of flows, so it is an upper bound.
  Keeping the order would end a train at each later packet of a split packet's flow.
- **Parts** keep the order. A stream of 1,500-byte packets needs 1.07 datagrams per packet instead of 2, by calculation, on every back end.

The CPU times of the last two do not differ measurably. We chose parts for the order and the number of datagrams. On 10 CPUs, both lost packets
only in the sink's socket, which holds 10 ms. Six of the nine runs of parts included a variant of the ramp below.

**The target is not met on every host.** On a second idle machine, whose builds took 1.4 times as long, five runs of 22 s on 10 CPUs lost 0.02%, 0.03%,
0.07%, 0.10% and 0.13%, against 37% for 0.4.0. Those runs did not record where. The routers leave about 2.5 CPUs to the generator and the sink, so
the next step is about 15% less CPU time per packet, or fewer stalls from new memory (see below).

## Design

A split packet has a sequence number of its own, which no datagram carries. The receiver acknowledges it once it has all parts, so recovery treats it
as it treats the first fragment. The whole packets of a datagram are acknowledged with that datagram, and no loss spreads along a chain of parts.

- A packet starts in the previous datagram only if that needs no further part, so it is lost no more often than before.
- Packets that fit a datagram are never split. Padding already gives their datagrams one size.
- Each header states the sizes of all parts, and they are in the reassembler's key. A peer thus cannot complete a packet with a gap, which would
  expose the bytes of an earlier one.
- A resend still uses fragments. They can be repeated, and their half size passes a path whose MTU has just fallen.
- The reassembler keeps 16 packets open without an allocation, because the datagrams of several source ports interleave.

## What stands in the way: new retention memory

Workers that wait for a CPU ask their senders to retain packets for up to a second. The six routers then touch 3.3 GB of new memory within seconds.
Where the hypervisor must first back that memory, we measured 366 MB/s for huge pages, against 16 GB/s otherwise. Zeroing pages then took 39% of the first second, the routers
were later still, and the first router's socket overflowed. On a machine that was busy as well, the loss in 5 s was:

| Variant | Loss, % |
|---|---|
| Parts | 3.4 to 18, in 12 runs |
| Small pages | 3.9, 4.7, 8.5 |
| Retention capped at 100 ms | 0.30, 0.45 |
| Retention grows at an eighth of real time while the worker counts as starved | 3.4, 4.9 |
| The same at all times | 0.4, 5.2 |

None is kept. The condition of starvation came too late, and saved no memory. Without it, the ramp halves the memory, but it would also delay the
longer retention that a failure needs at once. A better signal is the delay in the worker's own input: shorten the retention only when the alternative is a certain loss.

## Where the remaining loss is

Runs of 10 to 12 s on 10 CPUs of an idle machine, with the drop counter of each socket. The CPUs are about 90% busy.

| Variant | Runs without loss | Runs with up to 0.2%, all in the sink's socket | Runs with more |
|---|---|---|---|
| As it is | 2 | 6 | 4 |
| Retention capped at 100 ms | 1 | 2 | 1 |
| At least 0.4 ms between the passes of a worker without a backlog | 0 | 2 | 2 |
| The same with 1.2 ms | 0 | 2 | 2 |
| `sched_yield` after delivering 32 or 256 packets | 5 | 3 | 0 |

The small losses are in the sink's socket, which holds 10 ms, and at any time of a run. Page faults are thus not their cause on a host that keeps its memory. The yield lets the sink
run on the egress worker's CPU. Eight runs do not show that it helps, and it would serve only a receiver on the same host, so it is not kept. The pauses save about 5% of the CPU time.

The larger losses, 0.6% to 8%, came with the first version of the [rate controller](rate-control.md). Where they were traced, a stall had started a limit, and the routers dropped the packets as `overload`.
