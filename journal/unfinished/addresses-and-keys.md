# What remains of the imports and the holes in P1

No patch belongs to this entry.

1. An [independent tester](../testing/gateway-and-keys.md) has only read the follower's rule.
2. `resolve_claims` calls `RangeSet::select_overlapping` for each participant, which took a third of the ledger's time with about 500 of them.
3. A trial behind a firewall that blocks some peers is still a known issue. [Its entry](../bugs/addresses/trial-behind-firewall.md) has a rule that would mend most of it.
4. No test covers the delayed settlement in `restrict_report`, or `prefix enforce` beside nodes of 0.4.0.
5. The announcement of a nonce leaves a channel for each idle peer (16 KiB with its keys). Release those before alliances of thousands of members are supported.
6. The packet rates have not been measured with and without data keys.
7. All 3,000 networks have imported into one alliance only. Repeat `bench.imports` with `--regions /t0/r0 /t0/r1 /t1/r0 /t1/r1`, which takes three times as long.
