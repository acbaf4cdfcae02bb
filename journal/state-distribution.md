# Distributing the alliance state

**Problem.** Routers need a signed state that any node can relay, as small deltas, and recovery must
be able to rebuild a registry from a router's copy.

**Deltas.** A structural delta needs a difference and a patch function per field, and a canonical
re-encoding to check the digest, which breaks when a newer replica appends a field. It was not built.
Instead the encoded state is compressed with Zstandard against the previous encoding: one call serves
deltas and whole states, and the signed bytes are relayed unchanged. For one join into a state of
12,000 random prefixes (`SignedStateTest.JoinIsSmallDeltaOfLargeState`):

| Encoding | Whole update | Delta |
|---|---|---|
| 275611 bytes | 146177 bytes | 373 bytes |

The cost is that a router keeps the encoding beside the decoded state, and decodes all of it per
revision.

**Encoding.** MessagePack through Boost.PFR maps plain structures without generated types or
conversion code. Protocol Buffers would have needed both.

**Confirmation is not a revision.** Settlement needs acknowledgements made after the confirmation. A
confirmation revision gives that order for free, but doubles the deltas and table builds. A separate
`Confirmation` message that routers echo gives the same order.

**Flow control.** One message per watcher is unacknowledged. A slow watcher gets fewer, larger deltas,
and the server keeps no history.

**Refusals are replicated.** A paused replica that later leads could commit a stale copy of a request
that the client had seen refused. The ledger therefore remembers the last 1,024 refusals.

**Do the tests detect a missing check?** Each of these removals failed a unit test in
`tests/unit/alliance`: the signer check, the signature check, the digest check, the quarantine, the
wait for children, the earlier witness sets, the member's permission check and the refusal record.
