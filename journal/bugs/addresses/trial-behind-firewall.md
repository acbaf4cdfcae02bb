# A trial ran behind a firewall that blocked it

**Found by** the project's earlier review, and shown by an independent tester (a model) of the address life cycle.

**Symptom.** A trial started with exit status 0, and the member then got none of the other members' packets.

**Cause.** A router reported that it accepts tags once it had run for 3 s.

**Fix.** It reports that only while a router of another participant answers. The trial otherwise waits, or is suspended,
as for a stopped router. A tester then found that a stopped member blocked the only other member's trial. So an answer
is needed only if the alliance has a border, or another member's router is a witness.

**Cost.** In an alliance with borders, a trial also waits while all other routers are down. A firewall that blocks only
some peers is not detected.

**Still open.** A firewall that drops datagrams sends nothing, so the only evidence of it is that one peer and the member do not hear
each other. Others can produce the same evidence, and no rule can tell the cases apart. Three rules were examined, and none was written:

| Suspend the trial if | Who else can suspend it |
|---|---|
| The member's routers hear nothing from a peer that renews its lease | That peer, by not answering. Also an outsider who floods that peer's UDP port, or the path between the two. |
| A peer reports that it does not reach the member, while both reach others | That peer, with a false report. Also an outsider who floods the path, or whose spoofed packets make a firewall ban the peer's address. |
| The member's routers reach no border | An outsider who floods the borders. This rule would also miss every blocked member. |

`prefix enforce` is refused during a suspension. Each rule would thus let a third party keep a network open to spoofing, and the first
two would let one flooded router do that to every trial of its region. The present loss ends with one command of the member's own administrator.

A fourth rule suspends nothing: a router sends a packet on trial natively while no router of its receiver answers. A third party gains nothing
by that, because a trial accepts bare packets. It would mend the traffic within a region and towards the borders. It cannot mend that from other
regions if all borders are blocked, because a border has no native path. It needs the peers' reachability in `Rules`, and has not been written.

**Test.** `life_cycle/test_blocked_trial.py`.
