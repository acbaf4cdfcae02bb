# Restarting a replica while another is down

## Problem

A restarted replica waited for both others, because its disk may be an old copy. One replica down and another restarted thus stopped
all changes of that alliance, and with them every new prefix in the federation. With replicas that are down 0.1% of the time, for 8 h
on average, and restart every 30 days, the gate causes nine tenths of all registry outages. Some one of 66 registries is then down 0.5%
of the time, and some one of 1,963 is down 14% (calculated).

[The earlier entry](../bugs/registry/restart-with-replica-down-stops-changes.md) proves that no fix exists. The proof needs both
failures to come close together. If the third replica has been absent for a while, the two others have had time to exclude it.

## Options

| Option | Some one of 66 registries is down (calculated) | Verdict |
|---|---|---|
| The full gate only | 0.5% | |
| A promise between the two running replicas | 0.04% | Chosen. Raft's configuration and all signed formats stay. |
| Four replicas with quorums of three | 0.04% | Each alliance needs a fourth carrier, and a migration of `ReplicaSet`. |
| Five replicas | 0.001% | The same, with five carriers |
| A promise that expires | | It would end the cost below after a timeout, but P3 would depend on the clocks of suspended virtual machines. |

Only the chosen one was built.

## Design

B and C have both lacked A for 30 s. C sends B a token. B starts to ignore A, and answers with its term and log position. C holds the
promise once its own disk has at least both. C's gate report then says so, and opens B's gate alone. B's new process inherits the promise.
When B hears A again, it asks C to discard the promise, and accepts A after the answer. Both directions are independent.

**Cost.** If A was only cut off or paused, and C fails before it has released B, then A and B wait for C. They used to continue. If A
was dead, its own gate needs C anyway. If B and C restart together, they still wait for A.

The first design had C store B's promised position, and report the higher one. B can lose an entry that it has not yet written, so that
position might exist nowhere, and no candidate would ever qualify. Refusing the promise until C has the position needs no stored state.

Two followers exchange no consensus message, so absence is judged by the hellos between replicas too.

### Replacements

The Spin model of the design (no violation in 61.6 million states) has no replacements. Reading found two problems with them:

- An honest replica that is replaced while it is cut off could still hold a promise. It would open the gate of a disk from before its
  replacement, and the two would form a second group. A replacement needs the third replica. So a holder discards its promise whenever
  it hears the third, and neither side makes a new one while it has an unapplied entry or a pending replacement.
- Any replica can claim a promise, also with a replaced key that an old disk still lists. The gate therefore waits 2 s for the third
  replica, whose hello names the replacement. If no current peer answers in that time, the claim succeeds. `docs/trust.md` has that limit.

A running replica that learns of a replacement still needs both reports before it accepts the new one.

## Tests

Each rule was removed once. The random test ran 100 schedules, with old and empty disks, and with messages delayed by up to 70 s.

| Rule removed | Directed tests | Random schedules |
|---|---|---|
| Only a holder's report opens the gate | fail | fail |
| The holder has the promised position | fail | fail |
| The holder has the promised term | fail | pass |
| The third replica is ignored | fail | pass |
| A new process inherits the promise | fail | pass |
| It inherits only inside the gate | fail | pass |
| A gate request invalidates the token | fail | pass |
| A release discards the promise and its token | fail | pass |
| A promise invalidates a release in transit | fail | pass |

Random faults missed seven of nine. The first directed tests missed two: one scenario never reached the position check, because the
leader's unapplied barrier entry had already prevented the promise. The first random schedule restarted replicas so often that only 9
gates opened on a promise in 60 schedules, so it now pauses its faults while a pair forms, and asserts that count.

In the simulation, a pair has a leader again about 5 s after a restart: 2 s in the gate, and up to two election timeouts of the holder.

## An independent review

An independent tester (a model) compared the code with the Spin model, and found no way to lose a saved change. The model restarts only one replica, so the review
followed these cases in the code:

| Case | Why it is safe |
|---|---|
| The holder restarts | It forgets the promise, so its partner needs both reports again. |
| The third replica reaches the holder after its report | The restarted replica still ignores the third, and has acknowledged nothing that those two commit. |
| A leader that ignores the third still sends it entries | Its answers do not count, and the holder knows that term. |
| The ignored replica's reads are still answered | An answer needs equal terms, and the gate's term exceeds every vote that was lost. |
| A replica with an old disk becomes a holder | It supports no candidate behind its own required position, and its own promise names that position. |
| A replica of 0.4.0 replaces the one that has promised | The holder ignores its consensus messages, so its gate stays closed. |
| The partners lose their disks one after the other, before the first has caught up | Both copies are gone. The second needs the full gate, but that opens on the third replica's old log. No design keeps that change. |

`LosesNothingUnderFaultsAtEachMessageOfAPair` is the review's random test. It ends a step when a promise, a release or a holder's report is sent, changes the links,
restarts the promising replica with an intact, old or empty disk, and delivers some of those messages after later faults. 600 schedules of 400 steps lost nothing. No rule was removed to check its sensitivity.
