# The receiver's nonce in the data key

**Problem.** A router refuses an old datagram by its timestamp and its replay windows. A restart loses the windows, and a clock step makes old
timestamps valid again. Version 4 closes that with [challenges](../bugs/clocks/replay-after-restart-and-clock-step.md), but only if some disk
has recorded the step. After the loss of all those files, a test replayed a captured datagram, and the router delivered it. No record of the past can
fix that, because the run is identical to a first start. The sender must prove that it knows something about this process.

| Option | Cost |
|---|---|
| Challenge every stream after every start | Tried for version 4. It failed 7 of 494 simulated cases, resent each stream's first packets, and sent every datagram the slow way. |
| The nonce in the header | 8 more bytes on each datagram. A stale datagram would then be authentic, and could get an immediate answer. |
| XOR the nonce into the tag | An attacker sees both nonces, and can convert the tag. A secret mask fixes that, but is work for each packet. |
| **Derive the key from the nonce** | One HMAC and one key expansion for each peer, worker and epoch. 11 bytes in each acknowledgement. |

A sender already waits for an acknowledgement before its first packet, so the nonce costs no round trip. The flag is among the header bytes that
`StreamIndex` looks up, and the key is in `HeaderTemplate`, so the common path of a packet is unchanged. The rates were not measured again. An active peer's expanded keys take 11 instead of 5.5 KiB.

**Idle senders** were the difficulty. A sender that has missed a restart still has the old nonce. The receiver cannot tell its datagram from a forged one,
and must not answer it. The packet would wait for a timeout, and count as `tag_mismatch`, which operators read as an attack. Polling each worker of each peer
needs the worker counts, and causes 8 probes and 8 answers each. So a router sends one datagram to each peer, and the workers there share the nonce in
`PeerState`. An idle channel reads it before its first packet. P1 never depends on which nonce a sender takes, so a wrong one only costs a timeout.

The announcement gives an idle peer a channel, a stream and its epoch keys at worker 0, which a member router did not have before. In one lab of 50 members, a
member router's anonymous memory grew from 3.0 to 3.8 MiB (median), about 16 KiB for each peer. Allocating the data keys separately would save 5.5 KiB of that, by calculation.
That is 275 KiB in a region of 50, and adds a branch to each key lookup, so I left it.
An alliance of thousands of members would need those channels to be released.

The fault simulation runs no timers of the packet path, so it sent no announcement, and 8 of 40 schedules failed on a first packet that needed a resend.
`RouterHost::announce_nonce` stands in for it there, and `NonceTest` covers the real one and its loss.

**The activation** needs no settlement. A sender uses a nonce as soon as it has one, whatever its own state says, because only a router with version 5
sends one. The receiver requires the data key once its last lease on version 4 has ended, 12 to 15 s later. A process that starts after the activation never
has such a lease. Sending nonces under version 4 too would have removed that rule, but a router that goes back to 0.4.0 would then get datagrams that it cannot read.

**Tools that pose as a peer** get no acknowledgement, so the router writes its nonce to the file `nonce`. A metric would have been simpler. But a test
that attacks a starting or paused router would have used a stale nonce, and passed for the wrong reason.

**When version 4 goes,** so do `StreamChallenge`, `LeaseReply::repeated_time_end`, `epoch_key_deadlines` and the file `clock`.

**Tests.** `NonceTest`, and the last case of `test_captured_datagram_is_refused_when_its_time_repeats`, which was an expected failure.
