# Starting a router beside a drained one lost packets

**Found by.** An independent tester (a model) of the gateways.

**Symptom.** The start lost 21 to 44 of 2,400 packets.

**Cause.** Senders ranked a drained router, which forwards, equal to a starting one, which refuses packets.

**Fix.** `Health::kDrained` ranks between unready and ready. A drained border also relays as the last resort.

**Cost.** None.

**Tests.** `DrainTest`.
