# `lab load` ended while routers still held its packets

**Found by.** CI: `test_overload_costs_no_lease_and_ends_with_the_load` failed in some runs under ThreadSanitizer.

**Symptom.** After an overload, packets of the load arrived up to 1.4 s after the command had ended. The command had counted
them as lost, and the next traffic took them for corrupt ones. A pause of a receiver at the end of a load shows the same.

**Cause.** The command gave up after 1 s without an arrival. A router holds a packet for up to 1.5 s without a path or a resend
budget, and the last router accepts a stamp for 3 s. An earlier attempt, which stopped deferring resends in a lasting overload,
only made such a gap rarer.

**Fix.** If packets are missing, the command waits at least until they can no longer be delivered.

**Cost.** A load that loses packets takes up to 3.5 s longer.

**Tests.** `test_waits_for_packets_that_routers_still_hold`. The longer wait also delays the check after the overload, so
`test_no_packet_is_lost_one_second_after_an_overload` makes that check at its earlier time.
