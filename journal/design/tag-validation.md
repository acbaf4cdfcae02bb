# Tag validation: restarts, keys and queues

## Replay after a restart

Replay windows live in memory, so a new process must refuse every timestamp that the old one could
have accepted: up to its start time plus the tolerance.

| Start time taken as | Flaw |
|---|---|
| The wall clock at the start | A clock that was a minute ahead blocks traffic for a minute after its correction; one that was behind admits replays |
| The present wall clock minus the time since the start | A step back of 1.4 s leaves the clock valid and lowers the limit by as much. The first version had this flaw. |
| The boot time of the start, plus the larger of the own and the agreed wall offset (chosen) | Relies on the majority of replicas and witnesses, as the clock check does |

## Epoch keys

Preparing the keys of all peers in advance takes 52 peers x 2 directions x 2 epochs x 704 bytes =
143 KiB on a member, and a wake-up per rotation on an idle one. Instead, each thread derives a key on
first use: one HMAC and one key expansion per peer, direction and rotation. X25519 stays on the
control thread. Even and odd epochs have separate slots and the timestamp is checked first, so
forged datagrams cannot make a worker derive keys repeatedly. The price is that a worker allocates
when it first meets a peer's seed or stream. The eager variant was not built.

## Queue index

The index follows the sending worker, not a hash of the packet. A flow stays on one worker, so it
stays in one queue, and a worker's packets for one peer still form one GSO run from one source port.
A hash would split each run by the number of queues, and GRO could merge the parts again and take
them to the wrong worker. The price is that one sending worker loads one receiving worker.

## Tests

Each check was removed in turn, and `forward_test` run:

| Removed | A test that failed |
|---|---|
| Tag comparison | `DropsEveryFlippedBitAndTruncation` |
| Source ownership | `BindsKeyToSourceAndSide` |
| Expiry | `AcceptsTimestampsWithinToleranceAcrossRotation` |
| Lease and clock | `RequiresLeaseAndValidClock` |
| Agreed offset in the restart limit | `RejectsWhatPreviousProcessCouldHaveAccepted` |
| Protected source of a bare packet | `HasExpectedOutcome/SpoofedMember` |
| Replay bit | `DeliversOnce` |
| Timestamp of evicted streams | `RejectsEvictedStreamAfterClockStepsBack` |

The test vector of `docs/protocol.md` was computed with Python's `cryptography` package.
