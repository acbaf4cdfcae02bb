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

## Coverage in 0.5.0

A schedule builds a federation of two or three levels, and then runs 50 s of faults and changes.

| | Drawn at random |
|---|---|
| Faults | Crashes, pauses, one-way and two-way partitions, delay, loss, repeated requests, full disks, wiped and restored disks, clock steps of 5 to 60 s. Each lasts up to 40 s. One replica disk per registry and one clock are faulty at a time. A border, a member router and a replica of each of two alliances can share that clock. |
| Changes | Joins, removals, nested prefixes and their moves between alliances, exclusions, trials, enforcement, departures, shares, transfers, seed and key changes, routers added, revoked and switched off, replicas replaced, alliances attached and removed, registries recovered from an old backup and the witnesses |
| Packets | Genuine, spoofed with a valid key, untagged, replayed and expired. Senders ignore their own lease. |

| Check | When |
|---|---|
| P1: no address has two owners among routers with a lease, revoked ones included, except in a transfer. An owned address is at most one stage further at one router than at another. | Each change of a state or lease |
| P1: no spoofed, untagged, replayed or expired packet passes | Each packet |
| P2: no seed is used before every peer with a lease has it | Each change of a state or lease |
| P3: one revision has one state; a read is not stale, and has each saved request once | Each revision and read |
| P4: no revision is renewed after a later one is confirmed; a recovery loses no confirmed revision; a removed router gets nothing through after 20 s | Each lease and packet |
| P5: no router forwards without a lease | Each packet |
| A complete request is in force at every router with a lease, and has no later effect | Each reply |
| Every request completes and every node has the newest state. Then a router restarts, and 4 s later all members reach each other | After the faults |

With `--peering`, half of the pairs of members are direct peers, and some keep offering lost addresses. No valid offer may have
another member's address.

`--borders 7` gives each alliance more borders than witness servers. With `--upgrade`, hosts also change to an invented next release and back, and alliances activate its version. That
release adds fields, a control message, a datagram record, a kind of log entry and a rule (`next_release.h`).

A schedule takes about 1 s of one core.

`tests/simulation/scenarios` scripts interleavings that random schedules reach only rarely. They include the
loss of a carrier, rolling restarts without a registry, and settlement while a router is silent. In one, a
live network joins on trial, is enforced, moves and leaves, and must lose no packet.

The simulation has IPv4 only, replaces signatures and key exchange by cheap functions, and does not
run TLS, SQLite or threads. Unit and process-level tests cover those.

### Paths

`tests/simulation/paths` runs the packet paths of a three-level federation with fixed states, on links
with delay, loss and limited queues. It injects each kind of border and link fault at round trips of 2 to
200 ms, and requires that no packet is lost, duplicated or late. It repeats each fault while one of the receiving
member's routers fails. Two routers may then both deliver a packet, but only if one of them is the failed one. It also checks
packet order, overload, the choice of near borders and narrow paths.

An attacker also drops, delays and replays datagrams, while routers hang and restart. That may lose a third of the
packets, or 1% if the attacker spares one path. No packet may be lost afterwards.

    build/bin/path_simulation --gtest_repeat=100    # each repetition draws other faults

### Faulty hosts

In `FaultyHostTest`, an adversary holds the key of one leader, follower, child replica or border. It
first records authorized changes and their reversal. Then it replaces and adds messages for 40 s or more,
and no router's members, owners, stages or trusted keys may change.

| Sent to | Forgeries |
|---|---|
| Followers | Log entries with forged, unsigned or replayed requests, reports and grants; snapshots; hellos with other replicas; a second signature for whatever a follower signs |
| Routers and children | States with one signature, a repeated one, a copied one or those of accomplices; successions; revocations |
| The parent | Reports with other keys, other exclusions or the maximal version |
| Both registries of a border | Requests for changes of other routers, members and keys |

`tests/unit/ledger/address_model_test.cpp` runs the [life cycle procedures](../../docs/life-cycle.md) on the ledgers of up to five
alliances. After each, it compares every address's owner, senders and stage with an independent model. It tries all pairs of
procedures, random sequences before and after the root's activation, and random interleavings of two procedures,
with the remedies of a blocked transfer. `--gtest_random_seed` selects others.
