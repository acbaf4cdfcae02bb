# What remains of the imports and the holes in P1

No patch belongs to this entry.

1. No independent tester has tried to break the nonce, the records of passing routers, the follower's rule, the rule for a router's own host or the imports.
2. `resolve_claims` calls `RangeSet::select_overlapping` for each participant, which took a third of the ledger's time with about 500 of them.
3. A trial behind a firewall that blocks some peers is still a known issue. [Its entry](../bugs/addresses/trial-behind-firewall.md) has a rule that would mend most of it.
4. No test covers the delayed settlement in `restrict_report`, or `prefix enforce` beside nodes of 0.4.0.
5. The announcement of a nonce leaves a channel for each idle peer (16 KiB with its keys). Release those before alliances of thousands of members are supported.
6. The packet rates have not been measured with and without data keys.
7. One scenario gave no result in two runs on a saturated machine: `member apply --prune` replaces 9,990 members twice while the witnesses are cut off, and 140 small
   changes and a restart follow. A command of its set-up ended with the advice to retry. The cause is unknown, and 0.4.0 was not compared.
