# A border without the switch time duplicated packets

**Found by.** The developers (models) had recorded it. An independent tester (a model) of packet histories reproduced
it.

**Symptom.** A border was cut off from its registry before a transfer switched. When its siblings stalled, both owners
delivered about 160 packets.

**Cause.** That border sent the copies to the previous owner.

**Fix.** An unready border that knows of a transfer but not its switch time relays those packets to a ready sibling. It
selects the owner itself only if no sibling is ready, or all have been silent for 750 ms.

**Cost.** An unready border passes all packets through the dispatcher. If its ready siblings cannot reach the owner, it
drops the prefix's packets as `peer_unreachable`.

**Tests.** `LateSwitchTimeTest`.
