# A rewind overflowed the siblings' links

**Found by.** An independent tester (a model) of recovery.

**Symptom.** Stopping one of three borders lost up to 0.18%, with round trips of 200 ms and links that were 90% used
afterwards.

**Cause.** The backlog of the failure competed with new packets for 2.5 s, and some packets lost all their attempts. A queue of 20 ms
also did not count as full at that round trip. Loss then moved all flows from one border to the other and back, in step with the resends.

**Fix.** For 4 s after a failure, each packet that is lost at a queue delays the new packets by one packet interval. The backlog thus waits
at the sender. From its third resend on, a packet goes to two borders. The load shedder learns the delay at which a link overflows.
Resends also wait for the budget, rewound ones have a smaller reserve, and late ones are spaced.

Two attempts failed. Retaining 1 s of traffic for every starved border lost up to 4.7% on a busy host. Ignoring loss in the
shedder once the overflow delay was known did not end the oscillation.

**Cost.** On nearly full links, all flows of the route wait up to about 400 ms, and resent packets up to 2.4 s. Rewound copies of
delivered packets can still count as `unacknowledged`.

**Tests.** `FullLinksTest`, which failed on 4 of 12 seeds and now on none of 60, and `RewindTest`.

After the fix of [a loss before the first stop](load-step-loses-packets.md), seven of eight runs of the tester's script lost nothing. The other lost 491 of 252,000
packets after a kill, at a load average of about 75 on 20 CPUs. That run was not traced.
