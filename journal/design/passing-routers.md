# Addresses that a router with `pass_until_enrolled` may still carry

**Problem.** Such a router passes everything while it is cut off. Version 4 recorded its member's addresses only in the command `member remove`. A transfer,
`prefix remove`, `--disconnect-members` and the removal of a whole alliance went around the record, and the router then passed 50 of 50 spoofed packets to
enforced addresses. The record followed a command, and had to follow its effect.

**Design.** `record_lost_ranges` runs at the end of every derivation of ownership. It records what a member with such a router no longer holds, unless that was
enforced already. A child reports its records with its other unenforceable addresses, and the parent keeps the last report, so every ancestor knows them. A child's
removal turns its last report into a record. The alliance that has a record refuses an enforcement. One that arrives in a report cannot be refused, so
it becomes a transition that waits, and a later `prefix relax` cancels it. That also covers a takeover, whose enforcement precedes the record in the same revision.

| Choice | Alternative, and why not |
|---|---|
| A record ends when its router acknowledges the revision. | Ending it only with the setting would refuse the ordinary sequence of a trial, a transfer and an enforcement, although the old router is connected. A connected router that still carries another member's addresses is a link around that member's router, which no registry can see. |
| A parent keeps using the child's report. | A separate record for each loss of a child would end only with `router forget`, also after each transfer of a prefix on trial. |
| A parent accepts only addresses that the child has or had. | Two replicas of any child could otherwise keep the whole federation from being enforced. |
| Beyond 100,000 ranges, the largest record becomes covering prefixes. | Version 4 discarded the oldest ranges. Beyond 1,024 routers, the oldest record is still lost. |

**Cost.** A report does not tell such a router from a trial that has not started, so the second also needs `router forget` after its alliance has been removed.
That is usually right, because a router that has never connected has not reported its setting. The fault simulation found this wait, and its administrators now run the command.
An enforcing command in the few milliseconds before the router's acknowledgement is refused, and must be repeated.

**Tests.** `LostRangesTest`, and in `tests/federation/test_stale_states.py` the case of `prefix remove`, which was an expected failure, and the cut-off transfer.

## A child that is added again while it is isolated

This has no fix, and is now a limit. Take two runs in which the child hears nothing from its parent. In one, a prefix p has been enforced meanwhile. The child's
routers get the same inputs in both, so they treat an untagged packet from p alike. In the other run, p is a non-member's, whose traffic must pass. Giving grants a
lease would close the gap, and would cut 50 or 600 members off from the Internet whenever an alliance loses its borders. The child is listed as `joining`, its command exits 3,
and no router exchanges tagged traffic with it. The test's case `isolation` was an expected failure, and now checks that state.
