# Consensus on libraft's `raft_step`

## Problem

A registry must keep every acknowledged change while replicas crash, pause, fill their disks or
return with an old or empty one. 198 replicas share one machine in the lab, and the same code has to
run in a deterministic simulation.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| When to write | One fsync per libraft update, or one per batch of events | Per batch. libraft is told at once that a write is durable, and no message or commit leaves the replica before the flush. Vote, entries and snapshot share one transaction. |
| Full disk | Restart libraft from the disk and probe for space, or keep the failed write and repeat it | Repeat it. The replica is then equivalent to one paused inside a write, which Raft already tolerates. A small probe could succeed where the real write fails. |
| Reads | A barrier entry, or a round trip that confirms the term | The round trip: no write, and one round serves all waiting reads. |
| Snapshot for a follower | Read from disk, cached in memory, or encoded from the state machine | Encoded on demand, so a replica holds no second copy of a 20 MB ledger. |
| Entries kept after compaction | A fixed tail, or none | None. A leader instead postpones compaction up to eightfold while a follower is behind. |
| Timeouts | One election timeout, or two | 1 to 2 s while there is a leader or candidate; 150 to 300 ms when there is neither, as after the gate. Pre-vote makes an early attempt harmless. |

The alternatives were rejected on paper and not built. Writes later moved to their own thread, and
timeouts became adaptive: see [elections.md](elections.md).

## What libraft 0.22.1 needs around it

Found by reading its source. Debian builds it without assertions, so a broken assumption stalls or
corrupts instead of aborting. Each workaround was removed once to see a test fail.

| Behaviour | Test that fails without the workaround |
|---|---|
| A snapshot at index 1 is never sent to an empty follower | `EmptyReplicasWaitUntilOneIsInitialized` |
| The reply to a snapshot of an earlier term has an uninitialized index | `ReplyToSnapshotOfEarlierTermAcknowledgesNothing` |
| A request that starts before the follower's snapshot is rejected | `FollowerThatCompactedUnacknowledgedEntriesCatchesUp` |
| A delayed rejection moves `next_index` back to `match_index` | `LeaderIgnoresRejectionThatWasOvertakenByAcknowledgement` |
| An idle follower falls into the probe state, where an entry waits for the next heartbeat | `FollowersApplyWithoutWaitingForHeartbeat` |
| A snapshot in transit is sent again with each heartbeat | `SendsSlowLargeSnapshotOnce` |
| A pre-vote reply echoes the candidate's term | `BestLogWithLowerTermWinsElection` |
| A follower forgets its leader only by campaigning | `FollowerThatMayNotCampaignVotesOnceItsLeaderIsSilent` |

## Restart gate and reads

| Check removed | Directed test | 200 random schedules |
|---|---|---|
| Wait for both peers | fails | fail |
| Join in a new term | fails | fail |
| No vote for a log behind the best | fails | fail |
| No campaign with a log behind the best | fails | pass |
| Query again while behind | fails | pass |
| Nonce in replies | fails | pass |
| A follower confirms reads of its own term only | fails | fail |

Random faults missed three of seven, so the directed tests are not redundant. The unchanged code
passed 30,000 random schedules of 400 steps.

## Cost

Nine idle replicas of a `1x1x1` lab used 0.021 cores over 30 s on a loaded machine, which
extrapolates to 0.45 for 198. The largest had 2.4 MiB of proportional set size, and a data directory
took 40 KiB.

## Mistakes

- The first gate only discarded the report of a replaced peer. The simulation found a schedule in
  which both other replicas learnt of a replacement, restarted and worked with the old replica again.
  The new one then inherited its match index and never got a snapshot; by the same path its slot
  could have voted twice. A replica now passes the gate again when a peer changes.
- The first version compacted the log without telling libraft. Two directed tests and the first
  random schedule failed.
- Three workarounds at first survived their removal in the directed tests. Two tests were too weak,
  and one was missing.

## The replica in 0.5.0

Only a command creates a registry. A replica never concludes from an empty disk that the registry is new. It also cannot
tell an intact disk from a restored one. After each start, it therefore waits in the **restart gate** until both others
have told it their terms and log positions. It then supports no candidate that is behind the best of the three. This is
safe for exactly three replicas.

Two replicas that have both lacked the third for 30 s form a **pair**. Each promises the other to ignore the third until the other
releases it, and the other accepts that promise once it has the same log. All later votes and acknowledgements go to the partner, so
its report alone opens the gate. The new process inherits the promise. No timeout ends a promise, so P3 depends on no clock.

A replica writes its log on a separate thread. Only votes and acknowledgements wait for a write, so a slow
disk delays changes, but no heartbeat and no lease. The leader writes in parallel with its followers.

A follower starts an election after 1 to 2 s without its leader. Each replica tells the others when it has
lacked CPU time or is about to process a large request. The timeout then grows to at most 5 to 10 s, and
it returns to normal within 20 s. A candidate also allows for the time that a voter needs to write its vote.

The **audit log** is a hash chain in its own table, and the ledger holds only the digest of its last
record. The table's index finds the idempotency key of a repeated request. A replica that needs a snapshot
first receives the records that it lacks, so every replica with a ledger has the whole log.
