# Loss under overlapping faults

## Problem

The 30-minute history run of `6b81523` in three sites lost 15,548 packets in one episode and 873 in another
([history-checker.md](history-checker.md)). Every directed test passed. The records were gone, but the plan follows from
the seed, so the faults of both episodes could be listed.

## Method

`FaultyFederation` runs the production packet path with the checker's layout, round trips and kinds of faults.
`RandomFaultsTest` overlaps seven of them. `--gtest_random_seed=N --gtest_repeat=M` runs further seeds.

The first version had two members, and lost packets in 1 of 1,280 runs. **Replaying the two episodes lost nothing.** Each
needed a condition that the plan does not show:

- **A busy border.** A border that the load shedder considers full keeps its flows despite loss. Their resends go to its
  sibling, so its limiter saw 10% fewer deliveries than offers, and took that for an overload. One stall activated the limiter.
  With processing times and a stall, 10 of 40 runs dropped packets as `overload`. That this was the large episode is
  inferred from its counters: 1,200 drops per second are an eighth of that border's traffic.
- **An earlier outage.** After a failure, a channel uses only the paths that have answered a probe, and only its own data
  makes it probe the others. A worker that only received thus sent all acknowledgements from one port, without end. When that
  port was blocked, its peer stayed down. The checker's next run showed this in its counters, and it matches the small episode.
  A directed test on real processes lost packets in 3 of 110 faults before the fix, and in 0 of 275 after it.

## Causes and fixes

| Cause | Fix |
|---|---|
| Random loss started a limit | It starts only while the resend budget is exhausted, or a queue is full. |
| Two links with 10% loss need 23.5% resends | The budget is a quarter instead of a sixth. The limit now keeps resends under overload at 0.4% to 4.4%. |
| Outdated failed paths | Every third acknowledgement ignores them, and a poll makes the receiver probe all paths. |
| The last probe of such a round was lost, and took the channel down | An answer to a probe of the same round prevents that. |
| A peer without a lease left an empty budget and a limit behind | Both are reset when it becomes ready. |
| Loss towards that peer looked like a congested own link, which caused rewinds and a second copy | Loss towards an unready peer does not count. |
| A path or an unready router passed probes and no packets | A border relays the third and fifth resend. |
| A returned packet went back to its border after a false timeout | It keeps any usable other border, and may be returned again after 100 ms. |
| A lost detour used only the sibling's budget | It may also use that of its destination. |
| Six resends were too large for a lossy path that had narrowed; four losses in a row exceeded 1 s | From the second resend on, an untracked copy goes out in fragments of the base size. |
| Starved routers never rewound | They rewind after 1 s of silence. |
| A delegated packet and its diverted copy ended at two healthy routers | Delegation goes to the last router of the ring. |

Afterwards 6 of 4,200 runs lose packets, 1 to 3 each. Five were traced. In three, a border failed while it held a packet that an
earlier fault had delayed beyond its retention time. The other two had stalls and a border that was cut off from half of its
peers, and their traces were not conclusive.

## Wrong guesses

- **"A node polls in a busy loop" was a fault of the simulation.** A router without a lease drops its input and keeps its deadline. The
  simulation scheduled one more event at that deadline for each datagram, and 10,000 simultaneous events trip its check.
- **A rate limit is enough for repeated returns.** Its burst let one packet bounce dozens of times, which the federation's simulation
  reported as a loop. The packet must also wait.
- **Redundant copies should use the smallest size.** With three fragments and 19% loss, 4 of 20 runs lost packets.
- **Blocking six of eight paths leaves a path.** The fault counted ports by the receiver's true worker count. A worker that has not
  probed its peer assumes one worker, so all its ports were blocked.

## What remains

On other seeds than those of CI, `CappedLink` and `LowCapacity` exceed their bound on delay in about 3% of the runs. `CappedLink`
lost one packet in about 700 runs. The timeout of a slow border follows its queue, so packets wait there although a sibling is idle.
