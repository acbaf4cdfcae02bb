# An independent test of registries, filters and imports

An independent tester (a model) listed the manual's promises, checked them on real processes with socket routers, and then read the code for missed cases.
The machine had a load of 70 to 170 on 32 CPUs, so no time here is a benchmark. Gateways and DPDK routers were not tried.

## Bugs

Each fix has a test. Each of these cases was seen to fail before its fix.

| Promise | What happened | State |
|---|---|---|
| No command cuts off a member's unregistered prefixes | `prefix sync`, `member apply`, `prefix transfer` and `prefix release` gave an enforced address to a member on trial, and exited 0. Then 0 of 50 packets passed in each direction. Only `add`, `import` and `enforce` asked the routers. | Fixed. `list_newly_enforced_members` has the rule for all, and for `prefix include`. |
| The same | One of two routers was down, and only it had passed the prefix. The sync and `prefix enforce` ended the trial. | The sync now refuses. The commands only warn: a known issue. |
| The sync leaves a removed prefix removed | It registered and enforced one that was removed on trial, or released. It had recognized a removal only by enforced addresses without an owner. | Fixed: the state file has the removed prefixes. |
| It leaves a relaxed prefix relaxed | It enforced one that was enforced and relaxed between two runs. No state shows that. | Fixed: it reads the audit log of its own alliance. |
| A partial cache withdraws nothing | A further AS in the file reset the reference count. Half of a cache then withdrew a prefix. | Fixed: only that AS's records are subtracted. |
| It enforces no range of another network | A nested ROA that appeared during the trial and was absent for one update got its range enforced at once, because the timer had ended. Shown in a unit test. | Fixed: that trial starts anew. |
| After `filter remove`, no router applies the filter | With the link between two siblings cut, it printed `removed 1 filter`, and 16 of 16 flows stayed dropped. `filter add` also exited 0 without the sibling. | Fixed: both exit 3. A router cannot tell a dead sibling from a cut, so that holds for a dead one too. |
| `unchanged` means in force | It was said of `prefix add` after the parent had withdrawn the prefix, and of `member leave` for a member that had left, joined again and been expelled. | Fixed. `prefix import` and `member apply` still compare only the registered prefixes. |
| The same | The root had relaxed a prefix and could not reach the region. There, `prefix enforce` was `unchanged`, while 50 of 50 untagged packets passed elsewhere. | A known issue |

Two known issues stay open for these reasons:

- A fresh read of the parent would cover only one level. A complete answer needs a query that each level passes up to the root, or a saved request for each repetition.
- A refusal for every silent router would also refuse enforcements beside routers of 0.4.0, which never report, and while a child's registry is unreachable. It needs to tell those from a member's stopped router.

`prefix add` without `--trial` is `unchanged` for a prefix that is already on trial. The registry sets the stage only of addresses that a participant gains, and
a repeated playbook must not undo a relaxation, so the manual now says that instead.

## The restart gate

Two clients added and removed members, and a third listed them, throughout. Each round killed, paused or cut off one replica, and mostly waited for a pair. It then made 3 to 9 random
steps: restarts, kills, pauses, cuts of single links and replacements. A disk was made old or empty only if a change had been saved since the last such loss. Later runs
also restarted one partner, removed the other 0 to 4 s later, and brought the stale third back. A quarter of the runs began with 0.4.0, activated version 5, and kept starting 0.4.0 at random.

Each listing had to have every change that was acknowledged before it. At the end, the verified audit log had to have each at its revision, and no refused one.

| Build | Runs of up to 26 minutes | Saved changes | Starts on old or empty disks | Replacements | Lost or stale |
|---|---|---|---|---|---|
| Unchanged | 8 | 16,308 | 143 | 15 | 0 |
| `kAbsenceTimeout` of 3 s, for more pairs | 8 | 6,418 | 282, of which 142 beside a holder | 18 | 0 |
| That, and any single report opens the gate | 4 | | | | In 3 runs |

Two runs of the first row ended after 12 minutes without the check of the audit log. The harness had deleted a replica's key although its replacement was not
saved, while another replica waited in the gate. The manual prescribes a recovery for that. The harness is not in the repository.

## What else held

| Promise | Check | Result |
|---|---|---|
| Nothing is used before its quarantine ends | Nine joins at once in four regions, one with a withdrawn prefix. Its old owner was cut off, and so was a member router or a border. One of three runs also killed three leaders. | For all 27, the last wrong packet arrived before the first genuine one, which took 13.0 to 16.6 s. |
| A large state arrives whole | Six imports of 60,000 prefixes with 3% loss from the servers, while 36 nodes were paused or restarted on empty disks | All exited 0. No member then delivered any of 50 spoofed sources. |
| A filter matches only its owner's addresses | A member nested later in the same and in another region, an exclusion, a share, both steps of a transfer, a removal, expiry, the 65th filter | No other member lost a packet after the command, and each foreign filter was refused. |
| Only a source's member traces from it | Foreign, nested, shared and excluded sources, and a removed member | Only the shared source left the first router. |
| An export has only its router's traffic | Every packet sampled, beside a neighbour's nested, shared and transferred ranges | nfdump showed exactly the own 100 packets. |
| Contacts stay text | 13 contacts, with escape sequences, direction overrides, line separators and format strings | The unprintable ones were refused, and the others printed literally. |
| A faulty cache withdraws nothing | Empty, restarted empty, own rows only, no own rows, half of the rows | Nothing was withdrawn. Only the unit test covers a stale cache. |
| ROAs can change their shape | Split, aggregated, shrunk, and moved to another region | After each step, every address with a ROA was enforced, and the others passed natively. |

Forged filter and trace signals were not sent to real processes. The path simulation has those cases.

The sync's file, a router's configuration with `contact` and `[ipfix]`, and RPKI exports in CSV and JSON were saved again in 149 ways. 103 gave the expected result, and 46 were refused with their
cause. None was misread. A contact with a no-break space is refused as not printable.

## Earlier bugs

Of 34 scripts that reproduce earlier bugs of registries and imports, 30 passed on 91ec7d3cd. Three gave no verdict in two runs, because they timed out or missed a precondition: the undecodable
snapshot, the damaged index and the uncertified snapshot. The first two passed in another run on that day.

The request of 6.5 MB over links of 10 Mbit/s failed in both runs at a load of 130, with two or three elections. At a load of about 80 it passed three times, and 0.4.0 twice in three.
**Without an election, the replicas received 47 to 48 MB, and 20 MB with 0.4.0.** The cause was not examined.

## Reviewed tests

| Change | Finding |
|---|---|
| `import_plan_test.cpp` | All seven earlier tests remain. One lost its row with a second origin, whose new rule has three tests. |
| `holder_test.cpp` | Three expected failures became assertions, and the doubled state follows the doubled limit. `RootOfVersion3RefusesAChangeOfStageThatOmitsAnExclusion` no longer shows its cause, because version 3 refuses every such change. |
| `tests/upgrade` | Each deleted test is in the [list of successors](../design/old-versions.md#deleted-tests). The two archives hold the commands that the tests used to run. No test in `make test` runs the program of 0.4.0. |
| The join with paused routers | Its 18 s include `lab join` and the first packet. It pauses two routers, and not one at each level. It would also pass if the addresses were used too early. |
| 91ec7d3cd | Correct: `ready` is null until the router answers. The following wait for `prefixes` shows nothing, but the next one checks the state. |
