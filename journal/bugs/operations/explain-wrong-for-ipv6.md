# `explain` said `drop` for IPv6 packets that were delivered

**Found by** an independent tester (a model) of the routers' verdicts.

**Symptom.** For an enforced IPv6 source and a customer's or trial destination, `outside_bare` was `drop: missing_tag`.

**Cause.** The packet that `explain` builds had next header 0. The rules take a truncated extension header for a source route.

**Fix.** It has no next header.

**Cost.** None.

**Test.** `test_explanation_matches_the_delivery_to_a_customer`.
