# Imports and enforcements that end no traffic

**Problem.** An independent tester (a model) ran a carrier's weekly changes against release 0.4.0. Four ordinary commands cut subscribers
off, each with exit status 0 and a ready router:

| Command | Effect |
|---|---|
| An import after another AS got a nested ROA | The range was excluded, and the member's own router dropped it, also towards the Internet. |
| An import of a prefix with a second origin | The other network's packets were dropped. Between two members, the second import was refused, one prefix at a time. |
| `prefix import --prune` after a ROA had expired | The prefix stayed protected without an owner, so all of its traffic was dropped. |
| `prefix enforce` | A prefix that the member routed without having registered it passed only during the trial. |

All four have one cause. A router knew two kinds of inside source, the member's protected addresses and the `customer_prefixes` of its own
file. The registry could not say "this member uses the prefix, and nobody protects it".

## One rule for the router

An unprotected address counts as a customer's if it lies in the member's registered, incoming or native prefixes, or in its shares
(`find_excluded_addresses`). The rules themselves did not change, so sockets, TUN and DPDK agree.

| Set that passes | Result |
|---|---|
| The member's `withheld` | My first guess. It is empty once the root withdraws the block, and lacks a further sender and the receiver of a transfer. |
| The member's `exclusions` | It lacks a parent's exclusion. It also has dormant ones inside another member's prefix, which would admit spoofing. |
| Everything that it lists, minus the protected set | Chosen. It needs no version 5, and cannot contain another member's address. |

## Pruning

| Option | Result |
|---|---|
| Withdraw, then release at the root | Needs three administrators, and drops the traffic in between. |
| Only exclude the prefix | No loss and no new state, but the prefix stays registered. A buyer could never import it, and listings would contradict the file. |
| Exclude, and let the registry withdraw it once that is in force | Chosen. The prefix then moves to `native_prefixes`. An exclusion already outlives the withdrawal of its prefix, so no level above has to act. |

Before version 5, a prefix whose traffic would end stays registered, with a note. So does a shared one, because its withdrawal ends the share.

When the ROA returns, a root would enforce the new address space at once and hold it in quarantine. For a member's own native prefix
it now starts as announced, and rises by stages. A child alliance records native prefixes too, and an import delegates those on trial.
Otherwise the root's import would drop the traffic until two more administrators had run theirs.

Each level's import makes the same exclusion, and pruning goes from the bottom up. In the first version, the region's prune therefore waited
for the root's, and exited 3. It now completes, and names what an alliance above still excludes.

`imported_exclusions` records the origin by address and not by prefix, because transfers and partial inclusions split exclusions. An
administrator's exclusion wins in either order. A plain list ends none, because it cannot show that another AS's ROA is gone.

## Conflicts

Skipping a prefix with a second origin was not enough. The usual second origin is a standby scrubbing provider, so the member's subscribers
are in that prefix, and its router would have dropped them. A skipped prefix therefore becomes a native one. So does an anycast range that
the member lists, but no multicast or link-local one.

Only an equal prefix counts as a second origin. A provider's covering ROA with a large maximum length also authorizes it for its customers'
prefixes, and counting those would leave most of them unprotected.

A prefix of another participant or alliance is skipped and named, where 0.4.0 refused the file. An unprotected prefix outside the delegation
is still refused, because the remedy is the parent's import and needs no list. A region can read its state just before the parent's grant
arrives. The command therefore previews the addition, which makes the leader fetch that grant, before it believes such a conflict.

**Limit.** A ROA authorizes, and does not show who sends. If the AS of a nested ROA is a member and imports it, it gets the range although
the covering AS may still use it. Likewise a first import without `--trial` drops a prefix's traffic until the last level has run.

## Enforcement

| Option | Result |
|---|---|
| Always pass unprotected sources | Ends the filtering of spoofed non-member addresses, which the manual promises. |
| Record the evidence in the state | Any host could cause revisions with packets. |
| Routers push their lists | The list is stale for a packet of the last second, and does not reach a parent's administrator. |
| The command asks the routers, through the registries below | Chosen. It takes one round trip per level, and 2 s if a router is silent. |

`router top` could not supply the list. Its sketch has only /24 groups, so a group stayed listed after a /26 in it had become a customer's,
and a restart erased it. The workers now hand single addresses to the control thread, which evaluates them again with the current rules.

I first refused every such prefix. A regression script of an earlier tester enforces a member with an unregistered network behind it and
expects status 0, which showed that users rely on that. Packets in both directions prove that the upstream routes the prefix to this member,
so such a prefix now stays native. One direction is refused: it can be a forged source, or the idle part of a larger prefix that only scans
reach, and the operator should then register all of it. Another member's address in one direction is what enforcement is meant to stop, and
must not let one spoofing host block it.

The check runs in the command and not in the ledger. It protects an operator from a mistake, and so also works while version 4 is active. A silent
router causes a warning and no refusal, because a dead sibling must not block an enforcement.

**Not covered.** A site that sends from the member's prefix without its routers shows only at other members, and cannot be told from a
spoofer.

`prefix add` and `prefix import` without `--trial` also end a trial, and share the check. The leader asks only routers on trial, so it costs other members one read.

## The export of 2025-07-20

`bench/imports.py` lets the largest networks import an export in turn, and checks the result without code of the product.
The export has 723,521 rows in 75 MB. All figures are from a machine that ran other work, so the wall times are upper bounds.

| Measurement | Result |
|---|---|
| The 3,000 largest networks, with the real command, in one alliance | No refusal. 422,318 prefixes, 31,951 exclusions and 97,724 native prefixes. The median import took 1.7 s, and the slowest 6.3 s. The check found 422,317 prefixes protected, 43,896 unprotected and listed, and no violation. An earlier run ended after 800 networks, when the host's disk stalled for over 30 s. |
| The 100 largest, with the planner and the ledger in one process, at each of three levels with four regions | No refusal. The check found 209,943 prefixes protected, 24,989 unprotected and listed, and no violation. |
| CPU time of a dry run for AS13335, three alternating runs | 2.3 to 3.0 s with 0.4.0, and 0.9 to 1.0 s now. Both need 190 MB. |

The gain is that of Boost.JSON's streaming parser over the callback interface of nlohmann/json. I did not try simdjson, which needs a
further package and reports no position for some errors. A third of the remaining time is the kernel's, mostly for the growing buffer of
the file. An import also reads its alliance's whole state. With many participants, the ledger's time is in `RangeSet::select_overlapping`,
which `resolve_claims` calls once for each of them.

Four sample files were saved again in 131 ways. None was misread, and 96 gave the same result. The others were refused with their file and
cause. Only one of those had an ordinary form: a time with a space in place of the `T` and with a zone.

## Tests

`tests/unit/procedures`, `unit/forward/exclusion_rules_test.cpp`, `carrier/test_imports.py`, `commands/test_import.py` and
`life_cycle/test_unlisted_traffic.py`. Two earlier tests changed, because they expected that a second origin is registered:
`ExcludesOnlyAddressesWhoseLongestRoaIsForeign` lost that row, and the comparison with a reference parser passes `--keep-multi-origin`.
