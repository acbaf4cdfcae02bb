# The address life cycle

**Problem.** A join dropped a network's traffic from the gateway's set-up until `member add`, and a move
lost 17 s. A prefix could have one sender. Commands that need the root, such as `prefix include`, reported
success when only their own registry had confirmed them.

The options were compared on paper, and only the chosen ones were built.

## Who holds the stage

1. *Each level has a trial flag, and an address is enforced once no level has it.* Then `prefix enforce` at
   one level cannot be in force when it returns, and two administrators wait for each other.
2. *Only the root's administrator sets stages.* That is simple, but 3,000 carriers would queue there.
3. *Children report a lasting wish.* A stale report then overrides a newer command of the root. And a
   `relax` that is still travelling can arrive after a later `enforce` has returned.
4. *The root holds the stage, and children send ordered requests that each parent applies once.* Chosen. One
   command at any level is enough.

## When a command is complete

A barrier through the whole federation for each command would make a join inside an old block depend on every
registry. Instead each grant carries the child's addresses that are unsettled further up, together with the
acknowledgement of its requests. A command waits only if its own addresses are unsettled.

`prefix enforce` makes the round trip even if its addresses look enforced. A region that is cut off may not
know that the root has relaxed them.

A released prefix stayed unprotected after its next delegation, because a region reported every withdrawn and
unprotected address as excluded. Exclusions that outlive their member are now stored as such.

## New address space while an alliance is unreachable

| Option | Cost |
|---|---|
| Use the children's periodic reports | They are up to 3 s old at each level. |
| Announce first, and save once that is settled | A second wave through all routers, and a refusal leaves a change behind. |
| Ask every leader, without writing (chosen) | One round trip per level, and 3 s until a refusal. |

An ended exclusion needs no probe. It goes through the stages, so an unreachable alliance costs it no packet.
That added 1.5 s to `prefix include`, for the packets in flight.

## Taking a block from a child

`prefix remove` of a block, and `prefix add --force` inside one, cut off the members in it without a word. The
parent does not know them.

| Option | Cost |
|---|---|
| Always require a flag | The usual departure would need it, so administrators would pass it by habit. |
| Children report what their members own | Every join would write every registry above it. |
| Ask the children concerned, without writing (chosen) | A refusal through two levels takes 24 ms on one machine, and 3 s if a registry is down. |

The answer has addresses, and no names, which must stay in their own level. A member that joins between the
answer and the change is still cut off. A child can answer falsely or not at all, so `--disconnect-members` skips
the question.

## Why a trial join is slower

With 3,000 members, `lab join --trial` took 4.0 s and a plain join 0.5 s. With four members they take 3.17 and
0.19 s, so the size is not the cause. In both cases the log shows the new router ready 3.000 s after its start,
when every peer's clock has passed its restart timestamp. The plain join returns before that, and its traffic is
dropped meanwhile. The trial waits, while its traffic is native, and then sends a second change through the
federation. A shorter wait would lose packets, so it stays.

## Transfers

Changing the owner level by level leaves a gap or a loop in either order, because a border's two states change
at different moments. With both directions valid in each alliance of the path, the order no longer matters.
The same window, held open by `--prepare`, lets an operator move the native routes. A share alone was not
enough for that: the new gateway would drop what non-members send to the prefix.

Four first versions were wrong, and the simulation found each:

| Fault | Frequency | Fix |
|---|---|---|
| An accepted transfer whose offer had gone kept its addresses unsettled, so other commands never completed. | 6 of 500 schedules | Only the transfer's own request waits. |
| A quarantine right after a transfer waited for the new owner alone, while the old one still had the addresses. | 1 of 1,000 | It also waits for earlier transitions. |
| `prefix add` of an offered prefix counted as a transfer before the old owner knew of the offer. | 1 seen | Only an accepted move skips the quarantine. |
| A border that retries a packet infers its direction from the addresses. With both in a transfer, it can reverse the packet, which the previous hop took for a returned one and sent again. | 2 of 4,000 | Such a packet is never taken as returned. A direction bit in the stamp would remove the ambiguity. |

The first version also examined each prefix against all others. A transfer of 30,000 prefixes took 50.6 s,
and takes 3.2 s with set operations.

A transfer at first took nested members' prefixes along, and ended the rights of senders in the old region.
Letting that region keep the rights by itself would let it use addresses outside its delegation. So it only
reports both as obstacles, and the administrator above decides.

## The gateway that has left

The statement at first lived only in memory, because an old disk with it could be restored after a new join, and
would then pass spoofed packets. But a gateway that restarted after leaving dropped all traffic until its registry
repeated the statement. The router now stores it, and the registry refuses that router's key in a new join.

That refusal first used the list of revoked keys, which holds the last 4,096. An older key could join again, and a recovery
without a backup lost the whole list. An unbounded list in the ledger would have fixed only the first case. The signed state
now holds 8 bytes of each departed key, because every recovery starts from a state. A collision would only refuse a new
identity.

## Commands that did not do what they said

`member apply` did not ask the children, and no dry run asked any other registry. A dry run is now a read that carries
the changes, and the leader examines it with the code that examines a change.

`--trial` inside an enforced block exited 0 and enforced the member. Lowering the addresses as a side effect would break
the rule that only an explicit command does so, so the leader refuses the request. Neither fix changes how a log entry
is applied, so both work before version 3 is active.

## A trial whose routers are down

Other members kept tagging packets for a dead router, although nothing protected the addresses yet.

| Option | Cost |
|---|---|
| The last hop sends natively when the member does not answer | A border has no native port. |
| The region requests `announced`, as `member leave` does | That lowers any stage, so it could overtake a `prefix enforce` at the root. |
| The region requests a suspension, which the root applies only to addresses whose target is not `enforced` (chosen) | A new action, which needs version 3 up to the root |

In a `2x2x1` lab, a member of another top-level alliance installed the lower stage 10.2 s after the router was killed.

The first version counted only lease requests as activity, so it could suspend a trial between the
router's first report and its next renewal. Addresses that only pass through `trial` on their way to `announced` are not
suspended, because the registry would then restart the trial against the administrator's command.

## Checks

Each row removes one check, and counts the failures.

| Removed | Unit tests | Scripted life cycles, of 10 | Random schedules, of 100 |
|---|---|---|---|
| A step waits for the previous one | 0 | 0 | 34 |
| Grants carry unsettled addresses | 2 | 10 | 80 |
| The old owner keeps its rights until the end | 0 | 10 | 11 |
| A quarantine waits for earlier transitions | 1 | 0 | 0 |
| A child decides only on its own addresses | 1 | 0 | 0 |

## Times

`/usr/bin/python3 -m bench.life_cycle` times each procedure with the lab's commands, in a federation
of 3,000 members. Ten of its routers have been dead for longer than a lease. These are medians of 3 runs on
32 virtual CPUs, which other work kept busy.

| Procedure | Seconds | Of which a fixed wait |
|---|---|---|
| Join with new address space | 0.5 | |
| Join on trial | 4.0 | 3 s from the router's start |
| Enforce | 0.4 | |
| Share; unshare | 0.3; 0.2 | |
| Transfer, before it had a [switch time](transfer-switch.md) | 2.2 | 1.5 s for packets in flight |
| Leave | 2.7 | 1.5 s for packets in flight |

## The rules of ownership in 0.5.0

- Addresses that change owner are in **quarantine**, with no owner, until the withdrawal is settled in
  the alliance and below the previous owner, and the leases of routers revoked there have ended.
- Addresses that are added without a trial are enforced at once, and in quarantine until each child reports
  that this is settled in its whole subtree. The root first asks every registry whether it works
  (`ReachabilityProbe`). An unreachable region thus blocks new address space, but no join inside an old one.
  From version 5, grants list the quarantined addresses as pending. All levels can then register them and start the member's router during that one wait.
- A child that is added again has no addresses until it has settled a new grant. Meanwhile its borders compare their two states,
  and send a `GrantNotice` to the routers below. Those treat the sources that most borders list as enforced.
- Withdrawn addresses stay protected and do not fall back to a covering prefix until `prefix release`.
- A registry does not know its children's members. Before it takes addresses from a child, it asks whether a
  member below owns them (`UsageProbe`).
- An exclusion travels upwards in the children's reports, and the root lowers it to announced. Only then does it lose its owner, from the
  root down, and its protection.
- An import withdraws a member's prefix by excluding it first. The registry then moves it to the member's native prefixes.
- The **holder** of an address is its owner, or would be without exclusions and quarantines. Rights to send and prepared
  transfers end whenever the holder changes other than by a transfer.
- Grants name the prefixes of transfers and shares, so a child can report the addresses in them that have another holder.
  The right to send takes effect after that report.
- Grants also name the addresses whose transfer is accepted. Their holder no longer changes them, and reports once more before they move.

The root also decides each address's [stage](../../docs/life-cycle.md#stages). A lower alliance sends it a request in
its reports, which each parent applies once. Every step that waits for something is a `Transition` in the
state. A grant acknowledges the child's requests, has the target stages of its addresses, and lists the child's addresses that are still in a
transition further up. So an address is **unsettled** without a gap until its change is in force
everywhere, and a command completes when its addresses are settled.

A further sender has its addresses as `sendable`, and so does each participant that leads to it. A transfer
first makes a prefix `receivable` for the two participants that lead to the old and the new owner, in each
alliance between them. No router returns a packet to where it came from. So every packet reaches one of the
two, in whatever order the routers learn of the move, and no quarantine is needed.

Each owner has its own duplicate filter, so all copies of a packet must reach the same one. One participant chooses the
packet's direction, in the alliance where the packet joins the path between the owners. Once the move is settled there,
the leader publishes a **switch time**, and routers compare it with the time in the packet's stamp. The leader derives that
time from the median of its routers' clocks. A child reports the move as settled only when its routers have the switch
time, and both owners keep receiving for 7.5 s after the last such report.
