# Distributing the alliance state

**Problem.** Routers need a signed state that any node can relay, as small deltas, and recovery must
be able to rebuild a registry from a router's copy.

**Deltas.** A structural delta needs a difference and a patch function per field, and a canonical
re-encoding to check the digest, which breaks when a newer replica appends a field. It was not built.
Instead the encoded state is compressed with Zstandard against the previous encoding: one call serves
deltas and whole states, and the signed bytes are relayed unchanged. For one join into a state of
12,000 random prefixes:

| Encoding | Whole update | Delta |
|---|---|---|
| 275611 bytes | 146177 bytes | 373 bytes |

That kept deltas small, but every node digested, decoded and stored the whole state per revision, and
a replica also copied it and resolved every prefix again.

**Chunks.** Address lists are now divided by content into immutable chunks of 256 elements on average.
The signed encoding has the digest of each large chunk, an update carries the new chunks compressed
against the replaced ones, and a router appends them to its file. Ownership is derived on a copy of the
state that is restricted to the changed addresses, so the rules are still written once.

CPU milliseconds per change above idle, in one region of 50 members whose federation has the 378,997
prefixes of 30,000 networks. Means of 4 changes on a busy machine, one run per column:

| | Before | Chunks | And bulk copies in the table build |
|---|---|---|---|
| Member router, join | 12.3 | 7.2 | 3.8 |
| Member router, seed change (3 revisions) | 10.8 | 7.0 | 5.0 |
| Member router, new prefix | 7.1 | 5.3 | 2.4 |
| Top-level border, new prefix | 78 | 26 | 24 |
| Top-level replica, new prefix | 61 | 10 | 8 |
| Root replica, new prefix | 270 | 31 | 30 |
| PSS of a member router; of a root replica (MiB) | 10.8; 86 | 8.3; 32 | 8.2; 32 |

A seed change builds no table, so its last two columns show the noise. The lookup table is the one
cost that is still linear: about 40% of a member's time before the bulk copies, and half of a top-level
border's now. A second table for the protected set, or a table of shared parts, would remove it but
add a lookup or a dependent load per packet; neither was built. Nor was one shared flat vector per
set, which would still digest the whole protected set at every router for each new prefix.

The first delta had 1,341 bytes, because the replaced chunk also belonged to a second list and so was
no dictionary. Counting chunks as a multiset fixed that.

**Encoding.** MessagePack through Boost.PFR maps plain structures without generated types or
conversion code. Protocol Buffers would have needed both.

**Confirmation is not a revision.** Settlement needs acknowledgements made after the confirmation. A
confirmation revision gives that order for free, but doubles the deltas and table builds. A separate
`Confirmation` message that routers echo gives the same order.

**Flow control.** One message per watcher is unacknowledged. A slow watcher gets fewer, larger deltas,
and a server keeps its last 16 states, so that a new connection usually gets a delta too.

**Refusals are replicated.** A paused replica that later leads could commit a stale copy of a request
that the client had seen refused. The ledger therefore remembers the last 1,024 refusals.

**Do the tests detect a missing check?** Each of these removals failed a unit test in
`tests/unit/alliance`: the signer check, the signature check, the digest check, the quarantine, the
wait for children, the earlier witness sets, the member's permission check, the refusal record, the chunk
digests, the limits on size and reported exclusions, the check of reported keys, and one input of the
changed addresses.

## The path of a change in 0.5.0

1. Unless two replicas say that the change is already in force (`has_changes`), the client signs a `ChangeRequest` with an idempotency key and sends it to the leader (`RequestService`).
2. Raft commits it after two replicas have synced it. Each verifies the signature and applies it to its
   `Ledger` (`apply_proposal`). The change is **saved**, as a new revision of the `AllianceState`.
3. Once two replicas have [signed](../../docs/trust.md) the state (`Certifier`), `WatchService` sends each router a
   delta, which covers several revisions while requests overlap. The router acknowledges it once no worker uses an older state.
4. When the [witnesses](../../docs/architecture.md#witnesses) that lack it can renew no earlier revision, the change is **confirmed**.
   A command that takes something away exits 0 only now, and only if a follower's receipt says the same.
5. When every router has acknowledged the confirmation or [can have no lease](../../docs/architecture.md#settlement), it is **settled**.

An address list is an immutable Merkle tree whose shape depends on its content (`ChunkedList`), so revisions
share the nodes that a change does not touch. Only the others are encoded, digested and sent (`KnownNodes`), and
ownership is derived again only for the changed addresses. A router's lookup table is shared in the same way, in
pages of a few hundred intervals.

Peers only offer an update of over 32 KiB. The node requests its chunks from one of them, and after 1 s from all servers, each chunk
once (`OfferQueue`). Other messages wait for about 250 ms of chunks. A server limits the chunks in flight, and serves borders first. A router
keeps its lease if an update arrives within about 12 s.

New connections are expensive, so they could prolong an [overload](../../docs/failures.md#registries). A node therefore replaces a
connection only when the peer's host is unreachable, and not when the peer is merely slow. A router also keeps idle standby
connections to the replica and the borders that it is not using.
