# Witnesses that survive a carrier

**Problem.** The witnesses were an alliance's three borders, and a restarted one attested only after a read from
the registry. With one host gone and another restarted, the restart gate stopped the registry and one witness was
left. Every lease ended 13 s later. Separately, one dead router delayed each settlement by 15 s, and a border
without control connections dropped a new member's flows for up to 15 s.

## Options

| Option | Result |
|---|---|
| Trust a restarted witness's disk | Rejected. An old disk cannot be told from a current one, and would undo a removal. |
| Count replicas as witnesses | Rejected where there are borders. They are on the same three hosts, two of which have lost their memory. |
| Member routers listen for witness requests | Not built. It needs a new endpoint and firewall rule at every member, so an upgraded alliance would stay exposed. |
| A border collects members' votes and grants leases | Not built. One stolen border key could renew a lease. |
| Borders relay signed attestations | Chosen. It needs no configuration, and a border can only withhold. |
| Every member votes | Not built. Members that are registered but not started would outvote the running ones, and the cost is quadratic. |
| The leader appoints up to six running participants | Chosen. It also drops dead borders, which is the only help for a region of three hosts or a root with one child. |

The details of the quorum each come from a case that a plain majority gets wrong.

| Rule | Case |
|---|---|
| A quorum has a border | Otherwise five paused members block every removal, and five colluding ones keep an old revision. |
| All borders are a quorum | Otherwise restarting the members of a small region during an outage ends leases that the borders kept before. |
| A child votes with up to three borders | With one each, the loss of a carrier that hosts the first border of every child takes all auxiliary votes. |
| A tie wins | Half of a root's witnesses restart; or a top alliance with one region loses two borders. |
| ... but not with two members | In a region of three, one border and one member that are cut off would block the removal of another member. |
| ... and not with one of two voters | One of two children could keep itself in the root. |

The price is that some changes wait where they did not. In a region with one member, a border that fails less than
3 s before that member's removal blocks the confirmation until it returns or is switched off.

## The model

The first idea was that a lease from a quorum makes a restarted witness current. That is wrong: a witness
acknowledges, restarts with an old disk, gets a lease from two that lag, and then one of those acknowledges. The
leader has two acknowledgements, and two witnesses attest the old revision. Hence the second round of queries.

The model was run before the rule was built. No run violated a property, and omitting any one of its eight rules
did. The test suite uses smaller bounds.

| Witnesses | Restarts | States |
|---|---|---|
| 3 borders | 6 | 46,179 |
| 3 borders, 1 member | 4 | 871,322 |
| 3 borders, 2 members | 3 | 8,275,405 |
| 3 borders, 3 members of which one lies | 2 | 1,135,397 |
| A root with 2 children of 3 borders | 2 | 14,485,563 |
| A border and a member are dropped | 1 | 803,534 |
| Settlement: 3 borders, 1 member | 1 | 526,496 |
| Settlement while a border is dropped | 1 | 4,068,241 |

The model checks safety only, and the first implementation had two faults of progress. The simulation found both.
The last running border asked only other borders to relay, and never its own clients. And an alliance without a
running witness never confirmed, because no round had an answer.

Each of these removals from the code was then detected:

| Removed | Failures |
|---|---|
| A restarted witness waits for a lease | 4 of 100 random schedules |
| A new leader assumes earlier grants | 12 of 100 |
| The leader's own grants delay settlement | 22 of 100 |
| A restarted witness assumes earlier attestations | No random schedule; 6 scripted scenarios |
| A witness records its attestations | No random schedule; 2 scripted scenarios |
| A lease from witnesses lets a witness attest | 6 scripted scenarios |

## A root without borders

Three carriers that start an alliance have replicas and member routers, but no border. That alliance had no
witness, so one lost host and one restart still stopped it.

| Option | Result |
|---|---|
| Members are the only witnesses, and replicas relay | Rejected. With two members left, either must be a quorum, and could block its own removal. |
| Members get an optional control endpoint | Rejected. The default would stay exposed. |
| A replica attests from its ledger | Not built. Inside the gate it has only a snapshot, and it would need its own copy of every rule. |
| A replica's process also runs a router's control logic | Chosen. Replicas take the place of borders, so the quorum rule and the model apply unchanged. |

Every eighth random schedule now has this shape. The simulation found that two restarted replicas can both lack a
certified state, so a replica's witness asks the other witnesses before it has one. A recovery assumes that one
replaced replica may still run, and so waits for a member's acknowledgement.

The price is that of a small region: if a replica is replaced, or lost, within seconds of a member's removal,
the confirmation can need `witness off`. That happened in 17 of 500 schedules with many faults.

## Two of three hosts at once

Let an alliance run on hosts A, B and C only, and let C reach neither A nor B. Either both are down, or C is cut
off while they confirm a removal. A restarted B does not settle this, because its disk may be old. If C alone
were a quorum, its carrier could block its own removal. So C becomes one only after B and C have confirmed that A
no longer counts, which takes about 5 s. A root with one child has the same three hosts. It loses no
traffic, because none crosses that child's borders, but they stay unready.

## A stale border

A border could learn of a join from its peers' datagrams, but a revision in a datagram would let one member make
every border unready. Instead it renews every second and withdraws after 3 s without a renewal. A new router is
ready only 3 s after its start, so the border has withdrawn by then. An isolated border was unready after 2.1 to
2.8 s in four trials. A prefix that is added to a running member can still lose that border's share for up to 3 s.

## Measurements

All are from one shared machine of 32 cores under other load.

| Shape | Killed for good | Killed and restarted | Ready after | Lost |
|---|---|---|---|---|
| `2x1x1` | A regional host | Another, at once | 3.06 s | 0 of 7,772 |
| `2x2x3` | A top-level host | Another, at once | 3.03 s | 0 of 13,992 |
| `1x1x3` | One host of every alliance | Another of each, after 8 s | 3.08 s | 0 of 15,756 |
| `2x2x3` | One host of every alliance | Another of each, after 8 s | 3.17 s | 0 of 19,224 |
| `3x3x8` | One host of every alliance | A top-level host and a root replica, at once | 3.03 s | 7 of 14,088 |

In the last run twelve borders, several of them in series, died together. No lease ended. Repeating it showed
that the loss depends on the interval between the two kills:

| Second border of `/t0` killed | Runs that lost packets | Lost, of about 18,000 |
|---|---|---|
| With the others | 0 of 12 | 0 |
| About 0.1 s later | 8 of 9 | 2 to 6 |
| At least 0.3 s later | 0 of 12 | 0 |

Every lost packet crossed `/t0`. By reading, the second border had acknowledged it, had sent it to a dead one, and
died before its resend. Since [recovery](recovery.md) keeps packets for the next border's resend timeout, 2 of 12
such runs lost one packet each. Those were not traced.

| `5x12x50` | Before | After |
|---|---|---|
| Join with new address space, ten routers dead for 16 s | 16.4 s, one join | 0.6 to 1.1 s, ten joins |
| Idle CPU, in cores | 1.22 | 1.80 |
| Every registry down | 3.4 | 3.7 |
| And one border of every alliance | Not comparable: a region with a second dead border stops | 7.6 |

The later column also has leases from two replicas and the new packet path. Their shares were not measured apart.

## The rules in 0.5.0

A border that has had no renewal for 3 s may have missed a join. It keeps forwarding, but it reports that it is not ready.
Its peers then prefer its siblings.

Lease replies carry the time. A router's *reference* is the time on which most of the answering servers agree. Two replicas
or two primary witnesses must be among them, because those run on different hosts. The router's own clock has no vote. If any
server's time differs from the router's by more than 0.8 s, the router asks every replica and witness. Without a majority, it
keeps its last reference. For each batch, workers compare their wall clock with the reference. A large clock step thus stops
the routers of its own host at once, and affects no other.

A router that starts while it reaches only one host takes that host's time 3 s after its first lease. Its own clock must agree,
and a peer must answer its probes. If that host then steps by more than 1.5 s, the router applies the same conditions after 20 s.

From version 5, at most five borders of one participant are primary witnesses, and routers connect only to those. The leader prefers
running, undrained borders in different /24 or /48 networks, and otherwise keeps the current ones.

New borders that would be a quorum by themselves become witnesses once two of their participant's borders run, or its
only one.

If no border is a witness, the replicas become witnesses once a member router runs. Each process then also
runs a router's control logic (`ReplicaWitness`), which works inside the restart gate too. It connects to all three
replicas, so a replica must be able to reach its own registered endpoint. Messages call such a witness
`@replicaSLOT-KEY`.

Member routers accept no connections. Each witness stays connected to the borders, which relay requests and
signed attestations. A router asks the auxiliary witnesses only while the primary ones are no quorum. From protocol version 5, each
signs once for all routers that have asked in the same half second (`AttestationRelay`).

Routers back off 6 s after they have turned to the witnesses, so that this fallback cannot sustain an overload. A member router then
asks witnesses every 6 s and replicas every 12 s, and reconnects every 6 s. A new leader announces itself.

The leader drops a witness whose renewal is 2 s late, and appoints running routers, in a new revision. It keeps
at least two primary witnesses. So a carrier that is gone stops counting after about 5 s. Before that, an
alliance with six auxiliary votes survives the loss of two carriers' borders and members. One with fewer
survives the loss of two borders, except a root with a single child.

A change is confirmed once the witnesses that lack it are no quorum, in the witness set of each unconfirmed
revision. No older revision can be renewed after that, and 15 s later no router uses one. A member from which the
change takes addresses or a router counts as lacking it, so neither its silence nor a false attestation has
any effect. Before the leader saves such a change, it queries the witnesses. If a failed one would block the
confirmation, the leader first drops it, which delays the change by at most 3 s.

A restarted witness attests nothing until it has a lease, from the registry or from a quorum of the others. By then it has
every confirmed revision. That holds because the leader confirms only what enough processes have held at one moment. To
establish that, it queries the witnesses again after their acknowledgements, on the same connections. A router's disk is
therefore only a cache, and an old copy is safe.

A witness server that is cut off from the registry asks its clients for newer states. The leader in turn asks silent routers
for their revision through the witnesses. Each answer is signed and names the router's process, so it counts like one on the
router's own connection.

### Settlement

A router that does not acknowledge a confirmation delays settlement only while it can have a lease. The leader
knows its own grants, and the witnesses report when they last attested to each router. A new leader gets the same report
from a follower. A replica or witness that started less than 15 s ago assumes that its predecessor served every router.
The wait never exceeds one lease from the confirmation.

`tests/unit/lease/lease_model.h` checks confirmation and settlement in every reachable state of small alliances.
