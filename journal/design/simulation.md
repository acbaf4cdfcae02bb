# Deterministic simulation and fuzzing

## Problem

The promises depend on rare interleavings of faults and changes across several registries. A test
with real processes reaches a few per minute and cannot repeat them.

## Choices

- **Connections behave like TCP**, because the production logic may rely on order. Loss is delay or a
  reset, and duplication comes from clients that repeat requests. The consensus unit test reorders
  and duplicates single messages.
- **Invariants are checked when a router's state or lease changes.** Time alone only ends leases, so
  that covers every moment.
- **Public-key operations are replaced at link time**, so production code has no test branch. A
  schedule of at least 95 simulated seconds takes about 0.12 s of one core.
- **Addresses come from 64 blocks**, so random prefixes nest and collide.

## Checks removed on purpose

Failing schedules out of 200:

| Change to the production code | Failures |
|---|---|
| One witness confirms a change | 8 |
| One attestation renews a lease | 83 |
| A restarted witness attests before its first read | 8 |
| Settlement waits half a lease | 28 |
| Moved addresses skip quarantine | 106 |
| Settlement ignores child alliances | 63 |
| A new seed is active at once | 198 |
| The restart gate ignores the best log | 27 |
| Tagged packets need no lease | 86 |
| The source need not belong to the sender | 196 |
| Timestamps from before a restart are accepted | 16 |
| The clock is not compared with the majority | 4 |
| A read skips its round trip | 0 |

The source check at first gave 0 too: the sender's own router dropped the spoofed packets. The
simulation now tags them directly. Reads without a round trip go unnoticed, probably because a
cut-off leader steps down before its successor is elected. The consensus unit tests cover reads.

## Faults found

| Fault | Found by |
|---|---|
| A replacement replica inherited its predecessor's match index (see `consensus.md`) | 1 of 6,400 schedules |
| A new replica whose first snapshot predated its appointment retired itself at its next start | 1 of 800 |
| A new child never attached if the parent's leader was a replacement that it did not know | 2 of 2,400 |
| A recovery forgot the unconfirmed witness sets, so a cut-off witness renewed an old revision after a confirmation (P4) | 30 of 105,000 |
| Settlement ignored a revoked router, which can deliver to its member by an old state for one more lease (P1). The check had excluded revoked routers too. Only addresses now wait for that lease: seeds, joins and the removal of a whole member do not | 5 of 2,000 |
| Witnesses that had a revision from another server announced it only in a repeated `Watch`. The leader neither sent nor counted it, so the change stayed unconfirmed until the next one | 1 of about 70,000 |
| Decoding a 6.3 MB request of empty changes took 1.4 GiB, and nested array headers reserved 1.9 GiB for 4 MB. Both are now refused; the worst accepted input tried takes 75 MiB for 6.4 MB | Constructed inputs |

Three more of those 105,000 schedules failed because the simulation declared convergence between two
requests of one join. All 33 pass after the two fixes. The run had 3.9 million saved changes, 1.2
million crashes and 503,000 wiped or restored disks. A second run, of 120,000 schedules that include
those 33, had no failure.

The second to sixth fault each have a directed test, in `tests/simulation/scenarios` and
`progress_test.cpp`, which fails without its fix.

A later run of 120,000 schedules had two failures, both in the simulation itself. It ordered
confirmations by incarnation, so a recovered registry's confirmation of revision 10 counted against a
lease of revision 14. And overlapping replacements gave a replica a descriptor without its own key.

The `replica` fuzzer started a registry for every input, although most mutations break the encoding.
Refusing those first raised a 10-minute run from 36,000 to 1,047,000 inputs, and the edges that its
corpus covers from 9,688 to 10,199.

Three deadlocks were limits of the design, which the simulated operator avoided [until their fix](../bugs/recovery/restart-during-replacement.md):

- The old replica is stopped and another restarts before the replacement has joined.
- Only the new replica knows of its appointment, because the others have lost or not applied it and
  their configurations were not updated.
- A removed witness cannot find a leader that was appointed later, so it must be declared switched off.
