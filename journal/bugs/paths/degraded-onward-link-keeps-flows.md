# A lossy link beyond a border kept its flows

**Found by.** An independent tester (a model) of recovery.

**Symptom.** With 40% loss or a cap between one border and a member, 11% to 18% of the member's packets were lost. A
complete cut lost none.

**Cause.** A border relayed first transmissions only when its channel was down.

**Fix.** Above 15% reported loss, a border relays to the siblings that have not relayed to it for 10 s. Samples go to
all siblings, so borders behind a shared bottleneck stop relaying. A border under a rate limit does not relay: that
restarted the congestion at its siblings, and light members lost packets.

**Cost.** Relayed flows use the siblings' links, and can be reordered.

**Tests.** `DegradedLinkTest`.
