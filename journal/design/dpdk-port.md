# The DPDK port: lookahead and backlogs

## Problem

At 3 Mpps, a queue of 16,384 frames lasts 5 ms, and a card's queue of 4,096 lasts 1.4 ms. A host can stall a thread for
that long. The port freed every frame that a full transmit queue refused. After 256 full bursts it also discarded its
receive queue, even if that would have drained. Untagged forwarding ran at 0.6 of a prototype's rate.

Unless stated otherwise, the figures are the saturation of a border on `wire`, on 8 virtual CPUs of an AMD EPYC (Zen 4).
They are medians of 3 to 7 alternating runs, with their range. The same program varies by 20% between runs.

## The path of a frame

The port returns batches of 64 frames. It loads mbufs two batches before it parses them and headers one batch before. It
parses one batch before the worker needs it, so the worker can prefetch the payloads while it computes.

| Untagged forwarding | Mpps | Ratio to 68a0863 |
|---|---|---|
| 68a0863 | 3.75 | |
| The lookahead, with a baseline that forwards in place | 5.24 | 1.31 (1.17 to 2.00) |
| Also five comparisons for the common frame, wider header stores and no lookup of a default route | 5.34 | 1.42 (1.15 to 2.17) |
| The prototype, in a series of its own | 5.37 | |

The two changes of the second row were not measured apart. Those of the third gave a tagged border 1.00 (0.87 to 1.18),
which is no measurable gain. About a third of the untagged time is in the driver, largely on cache misses for mbufs.

## Where input waits

| Option | Result |
|---|---|
| Several device queues for each worker | Not built. Queues of unequal length can reorder a stream by more than its replay window. |
| Move all input to a backlog at once | 0.89 of the next row. In the prototype, a backlog of 50,000 frames gave 0.81. |
| **Move input only from a queue that is half full, and keep the backlog short under a lasting overload** | Chosen |
| Never read the excess | The device drops acknowledgements. At 2.6 Mpps the border delivered 14 to 24%, against 46 to 54%. |

The guess behind the second row was that a queue of pointers costs nothing. But the driver writes each mbuf, and a long
backlog evicts it before its turn. A worker that had fallen behind was therefore slower. Its 52,000 waiting frames also
delayed acknowledgements beyond the resend timeout.

Most virtual devices cannot report how full a queue is. The third row was measured with code that read the private
structures of the memif driver (d1dff68). That tied the build to one release of DPDK, so 6fa4c14 removed it. On such
devices the worker now counts the frames since it was last idle. That substitute has not been compared with it.

Discarding a frame costs about a third as much as forwarding it. When it was offered 12 Mpps, the baseline discarded so much
that it delivered 1.1. The port therefore discards only on a queue that has carried an acknowledgement. For the same
reason, the benchmark measures saturation at no more than 1.6 times the delivered rate.

## How much to discard

The port first discarded up to eight frames for each that it processed. That was a receive livelock: the more a border was offered,
the less it delivered. Under a flood it was pure loss, because rejecting a spoofed frame costs little more than discarding it,
and the discards took genuine frames too. These are pairs of 2 s trials of a `wire` border at 6 Mpps, on a host whose other tenants made
the capacity vary from 1.6 to 3.4 Mpps. Only the resends and the largest differences exceed that noise.

| Rule | Delivered, Mpps | Resent packets |
|---|---|---|
| Up to eight discards per processed frame | 0.5, 0.6; in another run 1.6, 1.8 | 93,000; 3,300 |
| No discards | 0.7, 1.9 | 672,000 |
| One discard per sent frame | 1.0, 2.4 | 297,000 |
| **The same, and the worker counts as starved meanwhile** | 1.9, 1.8 | 156 |

Each acknowledgement repeats the previous 15, so losing half of them loses no information. The resends of the middle rows came from false
timeouts in the first trial, before the peers' silences had been learned. No discards at all would be simpler, but a slight
overload would then end BFD sessions. Beside the flood, the new rule lost 19% to 43% of the genuine packets and the old one 19% to 69%.

A first guess for the collapse of six routers in series was false timeouts in deep queues. A timeline showed real discards at the last
member router, which copies each packet twice. The resends then overloaded each earlier router in turn.

## Output and the handoff

Output, and datagrams for other workers, wait in backlogs too. All backlogs of a worker share one budget, and each may
take four fifths of what the others leave. A dead link thus cannot take the buffers of the working ones. Output expires
after 25 ms, so a saturated link adds a bounded delay. Tests on a model of a card show that these backlogs prevent the
loss. Their own effect on the lossless rate was not measured.

The port installs one flow rule for each of the 256 source ports, because few cards can match a part of a port. No
available driver takes such rules, so only the model has received them. The benchmark's card selects the queue as the rules
would, unless it runs with `--no-steering`.

## Links that copy

A lab's memif links copy each frame between the caches of two cores. With one packet in each frame, the driver took over half
of a worker's time. Six routers in series, on a shared machine with 32 virtual CPUs, in single runs of 3 or 4 s:

| Routers | Loss at 2 Mpps |
|---|---|
| 68a0863, which bundles | 0.1 and 3% |
| One packet in each frame | 11 to 41% |
| The same with the rings on huge pages | 16% |
| **Bundles** | 0 to 11% |

So the port asks for bundles where a link copies. Prefetching the shared buffers before the driver's copy gave one border
1.04 (0.98 to 1.20). It needed the private structures, and was removed with them.

That does not reach the target. On 32 idle virtual CPUs (Zen 4), six routers lost 18% of 2 Mpps in 22 s with a seed change,
and `memif-load` could offer only 2.2 Mpps. On the same machine, four workers of a border forwarded 5.68 Mpps when the card
selected the worker, and 4.32 with the handoff.
