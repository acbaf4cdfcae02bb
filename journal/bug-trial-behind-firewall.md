# A trial ran behind a firewall that blocked it

**Found by** the project's earlier review, and shown by an independent tester (a model) of the address life cycle.

**Symptom.** A trial started with exit status 0, and the member then got none of the other members' packets.

**Cause.** A router reported that it accepts tags once it had run for 3 s.

**Fix.** It reports that only while a router of another participant answers. The trial otherwise waits, or is suspended,
as for a stopped router. A tester then found that a stopped member blocked the only other member's trial. So an answer
is needed only if the alliance has a border, or another member's router is a witness.

**Cost.** In an alliance with borders, a trial also waits while all other routers are down. A firewall that blocks only
some peers is not detected.

**Test.** `life_cycle/test_blocked_trial.py`.
