# Prefixes that follow the RPKI

**Problem.** A member's new ROA needed an import at three levels, in order, and an enforcement a day later. Until then the prefix had no
traffic. A carrier has such changes every week.

## One process for each alliance

| Option | Result |
|---|---|
| Each replica reads a cache, and the ledger checks ROAs | The replicas would have to agree on a cache's content, and a faulty cache could change a ledger without any administrator's signature. |
| One process with the keys of all levels | No such administrator exists. |
| An ordinary administration client for each alliance | Chosen. It needs no new message. A level waits until its parent has delegated a prefix, so the processes need no contact with each other. |

The plan for new prefixes is that of `prefix import`, with three differences. The sync leaves out prefixes for which the registry would refuse
the whole request. It keeps only the exclusions of addresses that are not tagged yet, because any other lowers a stage. And it ends no exclusion
whose ROA is gone, because a faulty cache would then cut off the network that uses it. A range that another AS claims during the trial is
neither excluded nor enforced, which ends nobody's traffic.

Only the member's alliance enforces. A parent withdraws a prefix once its own timer has ended and the addresses are no longer tagged. If it
simply asked, the registry would refuse, and one region without `withdraw_after_seconds` would block all other withdrawals of that request.

## What it remembers

The registry records neither when a trial began nor why a prefix is registered. I considered the audit log, which has the sync's requests, but
not the times at which ROAs were seen. A state file has both, and its loss only makes the sync do less.

I first stored the *prefixes* that await enforcement. A new ROA that covers a prefix which an administrator had relaxed would then have
enforced it. The file now has the *addresses* that the sync has brought, and loses each when it is enforced.

## A faulty cache

The timers use the time of the cache's last answer instead of the clock, and the client asks every second. A cache that hangs therefore needs
no rule of its own.

RTR does not name trust anchors. In the export of 2025-07-20 the smallest one has 3.6% of the records, so the loss of 1% of the unlisted
networks' records counts as a missing one. The reference is the highest count so far. A true decline of that size therefore stops withdrawals
until the RPKI has grown again, which is the safe side. A missing anchor with under 1% goes unnoticed, unless it has most of one member's ROAs.

## librtr 0.8.0

| Expected | Found |
|---|---|
| The manager's callback reports each update. | Only the first. The client replaces the socket's callback. |
| It is silent. | Debian's build prints several lines to `stderr` for each query. The client replaces that C stream, and the log writes to the descriptor. |
| It recovers from any error. | It keeps the old session and records until they expire. The client makes a new connection after each error. |

## A fault of the import

The first sync of a real export was refused for 2 of 200 networks. Each had a prefix that other networks' ROAs cover completely, and the
registry refuses a request whose new addresses are all excluded. A repeated import had the same fault, so `plan_import` now skips such a prefix.

## The file

It was saved again in 26 ways. 12 gave the same result, and the others were refused with the line and the cause. They were invalid names or no TOML.

## The export of 2025-07-20

`bench/sync.py` serves its 723,521 rows with StayRTR. The members have no routers, so a time ends when the last change is saved. Each row is one run,
on a machine that ran much other work unless it says otherwise.

| Version | Networks | First sync | Later change |
|---|---|---|---|
| First | The 200 largest in four regions, with 7 processes | 49.7 s, of which 28 s until the processes had StayRTR's records | 5.5 to 10.8 s through three levels |
| First | 3,000 in one alliance | No plan after 50 s | |
| Planning only changed blocks and involved participants | 1,500 in one alliance | Over 70 s | |
| Also fewer log lines, and one check of the exclusions per request | The 200 largest in one alliance | 13.9 s | 0.8 to 1.1 s |
| The same | 3,000 in one alliance, on 8 CPUs at a load average of 100 | 149 s | 3.5 to 8.9 s |
| The same | 3,000 in four regions, likewise | Incomplete after 220 s, of which 54 to 70 s for StayRTR's records | |
| Transitions applied together; stages derived once for each plan | 3,000 in one alliance, on 32 CPUs beside only the next row, under `perf` | 25.8 s | 1.0 to 1.2 s |
| The same | 3,000 in four regions | 24.5 s | |
| The same | 3,000 in four regions, alone on 32 CPUs, with no violation | 26.6 s | 2.7 to 3.2 s |

With 3,000 networks, 422,317 prefixes get an owner and 43,896 are listed as unprotected, as after 3,000 imports. The rows differ in shape and load, so they do not
show what each change gains. Profiles do:

| Cause | Part of the CPU time | Afterwards |
|---|---|---|
| The sync logged each note. | 85% of the sync | |
| `collect_exclusions` ran once for each participant. | Most of the registry | 5 to 8% |
| A region starts one transition for each member. `compute_detached_target` applied them one at a time, and the leader's preview called it for each member. | 34% of the nodes, and 15% of the sync | 5% of the nodes |

I guessed three times, wrongly, that a search of the ledger was the cause. The last guess was `resolve_claims`, which has 9 to 14%. In one alliance, the largest part that remains
is `select_involved`, which compares each member's blocks with every other's, and takes about 5 s.

A region's step was once refused because its delegation was not settled, although the state of its plan had shown it so. The retry after 15 s would have been most of the
time. Retries now start after 1 s.

### Prefixes of two members below one child

Through three levels, the check first reported 7,274 prefixes as "protected although another AS may use it". A parent's file has one list of ASes for a child, so a prefix with ROAs for two
of them looks like one network's, and is delegated. The region sees two members, and registers it for neither. The prefix thus has no owner and stays announced, in which stage every router passes it
natively. The benchmark now checks the addresses that have an owner or a higher stage. Leaving such prefixes out at the parent would instead block those of a member with two ASes.
