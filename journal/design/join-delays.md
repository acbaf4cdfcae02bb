# What delays or refuses a join with new addresses

## A slow registry

The root asks every registry whether it can confirm changes, and refused new address space if any needed over 3 s. With 30,000 members, that refused
180 of 988 simultaneous joins while nothing was down.

| Option | Assessment |
|---|---|
| A longer timeout | Each join during a real outage would wait that long, and a command with a shorter timeout would exit 3 instead of giving the cause. |
| Refuse only if connections have closed | A paused or cut-off registry keeps its connections. |
| Wait while the silent registry shows signs of life | **Built.** |

A child's replicas ask their parent for a lease every 3 s, whether or not they have a leader, a fast disk or confirmed changes. A silent child with two such
replicas in the last 5 s is slow, and the request waits for up to 15 s. Each level applies that rule to its own children, and sends one negative
reply upwards. Its check continues, so the positive reply follows as soon as the registry returns. The negative reply is a `ReachabilityReply` for round 0,
which release 0.4.0 ignores, so it needs no version.

The rule never refuses earlier than before. A dead registry is refused after 3 to 5 s, and one that runs but never answers after 15 s. A request that also
takes addresses from a child still has 3 s, because the answers about their use expire. The rule has not run with 30,000 members.

## Paused routers

I expected the levels to wait one after the other for their paused routers. They do not: a grant goes down at once, and a lease runs from the router's last
renewal. The levels did add up in `lab join`, whose `prefix add` at each level waited for that level's settlement.

| Time of `lab join` in each run, with shape 2x2x3 on a busy machine | Before | After |
|---|---|---|
| Four routers at all levels pause before the join | 15.1 s | 15.6 s, 15.6 s, 15.5 s |
| A distant member router pauses before it, and the region's border 10 s later | 24.7 s | 14.1 s, 13.7 s, 14.2 s |

For addresses that are new to the federation, the lower steps now wait only until they are saved. The root's quarantine still keeps them out of every grant.
`prefix add` itself keeps waiting for the settlement, because a member whose router already runs would lose packets at a border with an old state.

## What remains

- An administrator's `prefix add` at a middle level can still wait a second lease, for a router that pauses during the root's wait.
- The new router reported ready after 18.5 s in the first case, which misses the goal of 18 s. It starts only after the join, and then waits 3 s. Starting it during the
  quarantine would hide those 3 s.
- In the second case it reported ready only after 24.3 s, so the second lease has left the command, but not the join. That is when the paused border's lease ends, so the
  router probably waits for its first seed to settle in the region. Whether its packets pass before that was not measured. Both figures are from one run.
- Joins are not batched into one request per level. In a stream, `GrantPacer` can delay a grant by 3 s at each level, once for the protection and once for the
  end of the quarantine. That is the likely cause of the 17 s for 1,000 simultaneous joins. Measure first whether a grant that adds to the child's own
  ranges can skip the pacer, as a withdrawal does.
