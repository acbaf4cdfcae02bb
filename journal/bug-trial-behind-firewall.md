# A trial ran behind a firewall that blocked it

**Found by** the project's earlier review, and shown by an independent tester (a model) of the address life cycle.

**Symptom.** A trial started with exit status 0, and the member then got none of the other members' packets.

**Cause.** A router reported that it accepts tags once it had run for 3 s.

**Fix.** It reports that only while a router of another participant answers. The trial otherwise waits, or is suspended,
as for a stopped router. A tester then found that a stopped member blocked the only other member's trial. So an answer
is needed only if the alliance has a border, or another member's router is a witness.

**Cost.** In an alliance with borders, a trial also waits while all other routers are down. A firewall that blocks only
some peers is not detected.

**Still open.** A fix for that case was designed, but not written. A router cannot tell a blocked peer from a stopped one, so it
would report its silent peers, and the leader would suspend the trial if one of them runs. A member's router does not probe idle
members, so that would take a probe of every peer during a trial. Any member could then also hold up another's trial by not answering.

**Test.** `life_cycle/test_blocked_trial.py`.
