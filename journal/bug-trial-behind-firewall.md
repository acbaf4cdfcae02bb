# A trial ran behind a firewall that blocked it

**Found by** the project's earlier review, and shown by an independent tester (a model) of the address life cycle.

**Symptom.** A trial started with exit status 0, and the member then got none of the other members' packets.

**Cause.** A router reported that it accepts tags once it had run for 3 s.

**Fix.** It reports that only while a router of another participant answers, or none exists. The trial then waits, or is
suspended, as for a stopped router.

**Cost.** A trial also waits while all other routers of the alliance are down. A firewall that blocks only some peers is
not detected.

**Test.** `life_cycle/test_blocked_trial.py`.
