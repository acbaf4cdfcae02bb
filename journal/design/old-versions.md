# What remains of old protocol versions

## Problem

Release 0.4.0 tested a version on 148 lines, and 0.3.0 on 18. It ran beside 0.3.0 and 0.2.0, so the paths, the control protocol and the
commands each had a second behaviour. Every redesign would have had to carry both.

## Options

| Option | Deletes | Cost |
|---|---|---|
| Keep everything | Nothing | Each new mechanism needs a form for versions 2 and 3. |
| **Run beside 0.4.0 at version 4 only, and open all stored data** | 420 lines of `src`, net | An older federation goes through 0.4.0, or uses a maintenance window. |
| Also migrate old stores with the program of 0.4.0 | About 800 more, estimated | The package would have to contain two programs. |

The ledger keeps its branches, because a replica replays old log entries and must reach the state that was signed. New requests never reach
them: below version 4, the leader refuses each change of addresses or stages. An expulsion stays possible, because it must never wait.

We first meant to refuse until the whole federation has version 4. A region learns that through grants, so a command right after the root's
activation could have been refused. The two checks for a parent below version 4 stay instead.

The estimate had missed one mechanism. Below version 4, routers sent no challenges, and the duplicate filter remembered expired slots
for ever in their place. Only old programs needed that. The path simulation's states have version 1, so nearly all of its scenarios had
run in that mode, which no new alliance uses. They pass with challenges at the same random seeds.

## Settled versions

A receiver may require a new format only once every sender uses it. A timer from the activation would restart with the process, and a
restart is when a replay is most dangerous. The signed state therefore has `unsettled_activation`, which the registry clears in a further
revision once the activation's revision is settled.

## Deleted tests

| Test | Successor |
|---|---|
| `FenceTest`, and the two tests in `upgrade/test_version_2.py` beside routers of 0.2.0 | None: no such router runs beside this release. |
| The expected failure of a transfer at version 2, `LeaderRefusesWhatTheEarlierRulesWouldHarm`, `LeaderRefusesALossyDetachmentBeforeTheActivation`, and one line each of three tests in `holder_test.cpp` | `LeaderRefusesEveryChangeOfAddressesUntilTheActivation` |
| `RefusesCopiesInARepeatedTimeWithoutChallenges`, `SlotHistoryTest` | `upgrade/test_replay_before_activation.py` and `test_replay_during_activation.py`, unchanged |
| Two checks of `may_return_packet` | `ReturnTest`, now at any version |
| `AsksNoReplicaOfAnEarlierReleaseForAReceipt` | Reversed: `ClaimOfAnEarlierReleaseReplacesNoReceipt` |
| `NoActivationEntersALogThatTheReleaseOfVersion2CanReplay`, and the reports of a replica of 0.3.0 in `migration_test.cpp` | None: no such replica runs beside this release. |

`upgrade/test_version_3.py` made its changes under version 3, which is now refused. It opens labs in which 0.4.0 has made the same changes.
