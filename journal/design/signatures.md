# Signatures against one faulty replica

## Problem

In release 0.1.0 any one replica could sign a state, the leader named each request's actor, and an unsigned
hello replaced a node's trusted replicas. A child's replica could replace its alliance's keys at the parent.
A border's key changed its siblings' endpoints in a running lab. The other faults were found by reading.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where are requests verified? | In a layer above the ledger (`Proposal`), on every replica | At the leader only: honest replicas would sign whatever it commits. |
| How does a child verify a grant? | The parent's certificate covers one digest per child. | The parent's whole state in the child's log: it puts one level's names into another's registry. |
| Who joins two signatures? | The replicas, so that a certificate can be relayed | Each router: witnesses could relay nothing. |
| Which version does a report have? | Each signer's own, and the lower one counts. | One common version: replicas report at different revisions, and would rarely match. |
| How is a router revoked? | By notices from two replicas on its own TLS connections | A signed revocation: it needs a Merkle tree over 4,096 keys per revision, and nobody relays it. |
| How is a replay prevented? | The last 1,024 requests and one signing time per key, covered by the certificate | A base revision in each request: one more round trip, and the leader supplies it. |
| How do two carriers agree on a recovery? | Each starts its replica with the descriptor that names the state's digest. `--sign-with` is needed only if fewer than two replicas remain. | Always two private keys on one host: they belong to competitors. |

Entries of format 1 have no signatures, and a faulty leader could send more of them. They count only until
the first entry of format 2, and no replica signs a state before that entry.

## Snapshots

A leader can send a follower any snapshot, and the follower's signature would be the second. Letting both
other replicas confirm a digest does not help, because the leader can give both followers the same forgery.
So a received snapshot is stored with a mark, and the replica signs nothing until it has passed through a
certified state.

That was safe at once, but not live. The simulation found registries in which two replicas waited for each
other's signature for ever:

| Step | Stuck schedules |
|---|---|
| First version | 11 of 160 |
| A replacement waits for both remaining replicas, since the new one cannot verify the old one's signature | 11 of 800 |
| The log is not compacted while the state lacks a certificate | 1 of 800 |
| A follower gets the stored snapshot and the log, not the leader's current state | 0 of 800 |

The first two counts include other causes. The simulated operator changed with the second and third steps: it
distributes only certified descriptors, as `alliance export` does, and a recovery keeps the successions.
The log was still compacted after 1,024 entries, which [kept the deadlock possible](../bugs/registry/uncertified-snapshot.md).

Once the certificate covered the audit log, an upgraded registry stopped. A request's digest depends on the
release that encodes it, so a replica that replayed an entry and one that had it in its snapshot derived
different hash chains. Unsigned entries now have no digest, and the test data has both kinds of replica.

## What three replicas cannot give

A faulty leader can give each follower another order of authorized requests, and each follower signs its own.
So it can leave out a removal. A follower could refuse to sign once the other's digest differs, but then any
faulty follower could stop the registry, and the leader could still run one follower ahead. Preventing forks
needs four replicas and quorums of three.

## Each check has a failing test

Each of these 13 checks was removed in turn. The numbers are the seeds, of 6, in which `FaultyHostTest` then failed.

| Removed check | Simulation | Unit test fails |
|---|---|---|
| Two signatures on a state | 6 | Yes |
| A request's signature | 3, then the run crashed | Yes |
| No bare request, report or grant in the log | 1, then the run crashed | Yes |
| No entry of format 1 after the upgrade | 5, then the run crashed | Yes |
| A grant's digest | 4 | Yes |
| A report's signatures | 3 | Yes |
| The lower version of a report counts | 6 | Yes |
| A received snapshot is unverified | 6 | No |
| Two replicas for a revocation | 6 | Yes |
| Two replicas for a lease | 6 | Yes |
| A router changes no sibling | 4 | No |
| The replay guard | 0: the audit log also refuses | Yes |
| The signed size of a payload | 0 | Yes |

The cost is in [idle-cost.md](idle-cost.md#a-second-replica-for-each-lease).

## Required signatures and certificates in 0.5.0

A node acts on a statement only if it has the evidence in this table.

| Statement | Counts only with | Checked by |
|---|---|---|
| A change | The signature of an administrator, or of the router that it changes | Every replica, when it applies the log |
| A state | The signatures of two replicas | Each router and child registry |
| New replicas, or a new recovery key | The signatures of two of the previous replicas | Every node |
| A lease from the registry | Fresh replies from the leader and one other replica | The router |
| A command's result that its change is saved | The answers of the leader and one other replica | The command |
| A router's revocation | A notice from each of two replicas | That router |
| A parent's grant of addresses | The signatures of two of the parent's replicas | Every replica of the child |
| A child's report of progress, exclusions and keys | The signatures of two of the child's replicas | Every replica of the parent |
| A recovery | The keys of two of the previous replicas, or the recovery key | Every node |

Lease replies and revocations are never relayed. They arrive on the router's own TLS connections to the
replicas, which authenticate them.

### Certificates

Each replica computes every state by itself from the log, signs it, and sends the signature to the other
two. Two signatures form the state's **certificate**, with which any node can relay the state. A command
reports a change only once it is certified.

A certificate declares the size and the digest of everything in the state. A node verifies the signatures first. It then
decompresses no more than the declared size, and decodes only bytes whose digest matches. A relay thus cannot make a
node process anything that the replicas have not signed.

A certificate also names the replicas that may sign later states. When a replica is replaced, the registry keeps the
certificate of that change, and sends it with every state. A node with an old descriptor can thus follow the last 16
replacements, provided that one replica of its descriptor still runs.

From protocol version 4, a state also records which of the last 128 leaders has made each revision. A node ignores a newer
state if that record contradicts its own revision. Only a recovery overrides this.

A replacement takes effect when both remaining replicas have signed it.

A replica with an empty or old disk gets a snapshot from the leader, which may be faulty. It therefore
signs nothing, and answers no lease request, until its state equals one that is already certified. This
normally takes a few milliseconds. Until then `/readyz` says that its state "is not one that both other
replicas have signed". It also checks the audit records that it receives against the snapshot's hash chain.
