# The staged pipeline

## Problem

A border of 0.2.0 saturated near 2 Mpps, with a flat profile. A throwaway prototype with stages over 64 frames was 1.8 to
2.9 times as fast in our three runs of it. It handled only a border's ordinary packets, on AVX-512, and was fused with the
driver. The product needs one path for every role, port and failure.

## Roofline

4.5 Mpps leave 222 ns for a packet of `wire`.

| Limit | Time per packet at a border |
|---|---|
| Carry-less multiplier, two MACs | 46 ns, from `mac_benchmark` |
| Memory: 7 lines of the frame and 2 of its mbuf in, 7 lines of the copy out | at least 40 ns if perfectly overlapped ([wire-tuning.md](wire-tuning.md)) |
| The untagged prototype: driver, one lookup, outer headers | 105 ns |

These hosts switch between a fast and a slow mode, a factor of 1.5 to 2 apart. The slow mode is the usual one. We
attribute it to a busy sibling thread, since it makes the instruction count matter. The machines have no performance
counters.

## Method

Separate runs differ by more than most changes gain. Each change below was therefore put behind a switch, which the worker
flipped every 220 batches while it timed itself. That resolves about 1%. Instructions were counted by single-stepping
one batch of a loaded worker with `ptrace`. Only the stages' own counts are valid, because the pause makes the port
discard its backlog and the timers fire.

## Each change by itself

Time per packet without the change, relative to the time with it, on `wire`:

| Change | Role | Ratio | Kept |
|---|---|---|---|
| Prefetch the next group, one line per loop iteration and per line of a MAC | border | 1.70 | Yes |
| The same | ingress; egress | 1.39; 1.67 | Yes |
| Prefetch the headroom of a frame for writing | ingress | 1.16 | Yes |
| No prefetches in the first of two MACs | border | 1.03 | Yes |
| Timers at most once per millisecond under a backlog | border | 1.03 | Yes |
| Only the first datagram after an acknowledgement touches the timer | border | 1.01 | Yes |
| Prefetch the stream's replay window | border | 1.01 | Yes |
| Groups of 64 frames instead of 32 | each | 1.01 | Yes |
| Hash only the addresses and the lane | border | 1.00 to 1.03 | In the third version |
| No retention copy (a bound) | border | 1.01 to 1.02 | |
| Load the MAC's last line with a permutation instead of a mask | border | 1.01 to 1.02 | No. It needs another extension and a second loader. |
| Prefetch the sources or the output of a bundle | `imix` border | 0.98 to 0.99 | No |
| Half the batch size | `imix` border | 0.94 | No |

## Instructions

The first version had the stages, but used `std::vector`, a general hash map and the general parser for every datagram. It
was no faster than 0.2.0 (0.84 to 1.08 in three series). In place, every packet pays for a frame of its own, which bundling
had spared 0.2.0. The second version (2d2d6ff) reached 0.86 to 1.50 times 0.2.0.

We had compared it with the prototype's 1,030 instructions, and thought that those included the driver. They do not. With the
driver, the two took about 1,950 and 1,300, which is close to the ratio of their speeds. The third version therefore removed
instructions from every stage. The counts are per packet at a border, without the first datagram after an acknowledgement or a timer:

| Stage | First | Second | Third | What the third changed |
|---|---|---|---|---|
| Parse the frame | | 72 | 75 | It also checks the headroom. |
| List the lines to prefetch | | 52 | 52 | |
| Check headers | 143 | 86 | 84 | |
| Both MACs | 410 | 390 | 390 | |
| Accept | 241 | 160 | 120 | The short way calls nothing, and a table validates the IP header's first byte. |
| Look up both addresses | | 185 | 140 | One loop descends the directory, and one instruction joins two masks. |
| Classify and hash | 427 with the next row | 228 | 78 | Four bytes per label decide an ordinary packet, and the lane replaces the ports. |
| Select, queue, allocate, write and record | 176 for the last two | 318 | 143 | A quota replaces the checks, and a frame bypasses the bundler. |
| Write the outer headers | | 100 | 86 | |
| Apply the acknowledgement, and release | | about 100 | not counted | One ring holds sent and retained records. |
| The memif driver | | 270 | 270 | |

With only AVX2, both MACs took 668 instructions and the IPv4 lookups 181. They take 596 and 147 since the first line of a long
message is loaded without padding, and the comparisons of a node are packed into one mask.

The changes of the third version were not timed one by one, because each replaced a structure that a switch could not keep.

These did not help a `wire` border. The ratio is the time with the change to the time without it:

| Change | Ratio |
|---|---|
| Prefetch payloads into the level 2 cache only, or as non-temporal | 1.13; 1.11 |
| Prefetch payloads for writing | 1.00 |
| Prefetch the round keys and the last powers of each key | 1.00 to 1.02 |
| Prefetch in the first MAC too | 0.99 to 1.02 |
| Requests of 32, 64 or 256 frames instead of 128 | 0.98 to 1.01 |
| Transmit bursts of 256 frames | 0.99 to 1.03 |
| Timers every 3 ms under a backlog | 1.00 |
| Predict the driver's next mbufs from the pool's cache, and prefetch them | 0.97. The prediction was right in 99.9% of the bursts, but it depends on how one driver refills its ring. |
| Compile everything for x86-64-v3 | About 20 instructions fewer, and it would exclude older processors |

## Result

[performance.md](../../docs/performance.md#dpdk) has the final rates. These are the saturations against 0.2.0, in alternating rounds:

| Machine | Role | Mpps | 0.2.0 | Ratio (range) | Target |
|---|---|---|---|---|---|
| Shared Zen 5, six rounds | border | 3.45 | 2.07 | 1.59 (1.14 to 1.91) | 2 |
| Zen 3 with AVX2, five rounds | border | 2.65 | 2.03 | 1.31 (1.21 to 1.46) | 1.5 |
| The same on another host | border | 2.34 | 1.88 | 1.19 (1.18 to 1.38) | 1.5 |
| Zen 3 with AVX2, five rounds | ingress | 3.23 | 2.85 | 1.17 (1.02 to 1.19) | 1 |

Every absolute target is missed: 3 Mpps, 2 Mpps at a border, six routers at 2 Mpps, the flood, and a killed border at 3 Mpps. A lab cannot
even carry that last rate, because its members copy each frame twice.

In a profile of the Zen 5 border under overload, the driver takes 34%. A third of that is one store to each received mbuf, which
misses the caches. Both MACs take 20%, selecting and writing 8%, lookups 6%, the port's parser 5%, and checking and
accepting 3% each. No other part exceeds 3%.

Beside a flood of 10 Mpps, the driver takes a third of both workers. Freeing dropped frames took another 11%, until their
mbufs were prefetched like those of sent ones. Two workers then handled 8 to 9 million frames per second, where the target needs 12.

A later host had a memory latency of 250 to 360 ns, and took 14 ns for each of many independent cache lines. A border touches about ten
lines per packet that no cache holds, so it saturated at 2.2 Mpps there, and ipsec-secgw at 0.9. Queues of 4,096 slots instead of 16,384 made
no measurable difference.

## Decisions

**Two passes for the two MACs.** One pass gained 1.05 in the prototype. It must look up and route a datagram before its tag
is known, so a flood pays for the lookup and the second MAC, and unverified bytes enter the retention log. With two passes,
every role uses one kernel and nothing unverified gets beyond the first.

**The MAC works on cache lines.** Every vector width takes a head line, whole lines and a masked tail, with 96 powers of the
hash key. By itself this gained nothing: 25 ns per IMIX packet against 22 at 512 bits, and 61 against 54 at 128. It is
what lets the loop prefetch and write the copy, and it has fewer cases.

**Retention stays a log of blocks.** A circular log of fixed size touches all of its pages in time, which 3,000 idle
members on one host cannot afford. The pool now maps its own range and reuses the lowest free block, so the unused end goes
back to the kernel. In 0.2.0 it went back to `malloc`, which kept it. When the pool had to grow during a burst, page faults
took 23% of a worker's time and the border collapsed into resends. A DPDK worker therefore keeps 256 MiB mapped.

**A bundle's packets are all copied.** A bundle rarely has one next hop, because each hop divides the flows anew. The second
version let the last packet take the frame, which forced every packet through the bundler to keep the order. Now a channel with
a planned datagram refuses frames until the end of the batch.

**A quota stands for a channel's state.** A flat copy of a next hop needs invalidation on every change of health, path, MTU
or key. Nearly all of those happen while the timers poll the channel, so each poll revokes its quota, and the next packet
renews it. The path simulation runs every second border this way.

**Ordinary packets have a shortcut through the rules.** It applies if both addresses are enforced and have a single user. It
is derived from the same classes as the general rules, and every unit test of the rules also checks that it declines or agrees.

**The lane replaces the ports in a border's hash.** One pair of hosts then has 256 values. That is uneven over 16 borders, but
only for a pair that carries much of an alliance's traffic. The second version had rejected it for that reason, when it seemed
to gain nothing. It is 50 instructions.

## Wrong guesses

- We expected the structure alone to double the rate. The prefetches did gain 1.7, but 0.2.0 already had most of that.
- We expected the retention copy to matter. It costs 2%.
- We removed the prefetch of the headroom with the old encoder, and ingress became slower than 0.2.0 until it was back.
- A template wrote the Ethernet header with four spare bytes in front. Those lay in another cache line, and tripled the time of
  the transmitter.
- Assigning a whole record made GCC build it on the stack, and load it with wider loads that must wait for those stores.
- Requests of 64 frames seemed to gain 10 to 20%. The timer had skipped the batches that did the receiving.

## The stages in 0.5.0

Each `Worker` takes a batch of frames from its `PacketPort` and hands it to its `Forwarder`. A group of up to 64 frames
passes through one stage after the other, while the next group is prefetched. The stages are the same in every role, and
for sockets, TUN devices and DPDK.

1. `DatagramDecoder` finds each datagram's stream and key, and verifies its [tag](../../docs/protocol.md).
2. It rejects replays and extracts the packets. Only now does a datagram change the state of a peer.
3. `AddressTable` looks up both addresses of each packet, and `Rules` gives a verdict.
4. A packet for the member passes the `SiblingRing`, which discards copies, and goes to the port.
5. For any other tagged packet, `PathManager` selects the next router and the source port. A packet whose route has a
   failure, a queue or a rate limit takes the slower way through `Dispatcher`.
6. On DPDK, `FrameEncoder` writes the new header in the packet's own frame. On sockets, and on the slower way,
   `DatagramEncoder` copies packets into bundles. One pass over the bytes then computes the tag and retains a copy.

`PathManager` is the pipeline's only interface to [recovery](../../docs/failover.md). Between batches it acknowledges the input,
times out the output and resends it.

Workers share no mutable state about paths, and never wait for a lock. The control thread builds an
immutable `ForwardingTable`, with the keys of the coming epochs, and publishes it with one pointer swap.
