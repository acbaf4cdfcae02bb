# A second copy instead of a loss

## Problem

Nobody knows what a failed router of a member has delivered. Release 0.2.0 never delivered a packet twice, so it lost the
packets in flight to that router. It then needed about 4 s to fence the router, and recovered nothing for the member
meanwhile. That breaks P2, whereas no promise forbids a second copy of a genuine packet.

## Comparison

With fences, a diverted packet skips a router only when every sender has promised to send it no original. With skipping,
it skips any sibling that is down or unready.

Both ran at once, under the same faults, as `2x1x1` labs on four virtual machines with two workers per router. Each of the
member's two routers had its own machine. The member received 4,000 packets/s. The stated round trip, with 5 or 20 ms of
jitter, lay between the routers and their borders, and between the top-level alliances. Each cell has the lost and the
duplicated packets of two trials.

| Fault | Fences, 20 ms | Skipping, 20 ms | Fences, 200 ms | Skipping, 200 ms |
|---|---|---|---|---|
| Router killed | 194 / 0 | 0 / 0 | 1,087 / 0 | 0 / 0 |
| Router cut off and killed | 196 / 0 | 0 / 0 | 872 / 0 | 0 / 0 |
| Router hangs for up to 1 s | 0 / 0 | 0 / 294 | 0 / 0 | 0 / 1,274 |
| Router and border killed | 548 / 0 | 0 / 32 | 1,476 / 0 | 0 / 202 |
| Router cut off and killed, border hangs | 279 / 0 | 0 / 93 | 1,413 / 0 | 0 / 275 |
| Router killed, border receives nothing | 415 / 0 | 0 / 109 | 1,584 / 0 | 0 / 181 |
| Router killed, border cannot reach the member | 472 / 0 | 0 / 0 | 1,624 / 0 | 0 / 20 |
| Router killed, border's link loses 1% | 261 / 0 | 0 / 35 | 1,158 / 0 | 0 / 0 |
| Router hangs, border's link loses 10% | 0 / 0 | 0 / 307 | 0 / 0 | 0 / 1,227 |
| Six kinds of border fault alone | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

Skipping was chosen. It also cut the longest extra delay of a hang at 20 ms from 837 to 232 ms. Late holds, redundant
copies and piggybacked acknowledgements were removed with the fences.

## Packet order

A failed border's packets are resent as they time out, so new packets overtook them. Those now wait in a queue. Two
killed borders reordered 166 packets at 20 ms and 437 at 200 ms without it, and 20 and 0 with it. For two hung borders,
the counts fell from 190 and 410 to 0. Resending everything at the first timeout was not built, because a false timeout
would then resend a whole window.

## Wrong guesses

- **One timeout is enough to skip a sibling.** On a sparse channel, one lost datagram looks like a failure. With 3% random
  loss, real processes delivered second copies. A sibling is now skipped only after a round of probes is lost too.
- **A round of probes is several independent trials.** The receiver answered them with one acknowledgement. It now sends
  one for each.
- **A delegated packet needs a new stamp.** A copy that skips the delegating router would then be delivered again by the
  same sibling. The duplicate filter now tells passed packets from delivered ones, and the stamp stays.
- **A router that cannot deliver may skip a silent sibling.** It then delivered into its dead link, and lost 48 packets
  during a stall of 0.3 s. Such packets now wait.
- **Any acknowledgement may release retained packets.** One that was overtaken stated an outdated retention time, which
  lost a packet in 4 of 800 simulated runs.
- **A rewound packet can be rewound again.** A flapping path then multiplies copies, so each hop rewinds a copy once.
