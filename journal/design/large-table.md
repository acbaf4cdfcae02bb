# Two million prefixes

## Problem

A registry refused over 750,000 prefixes, and the Internet has 1.3 million. A ledger is one message as a snapshot, a listing and a backup, so its
addresses may take only a quarter of the largest message.

## Choice

| Option | Result |
|---|---|
| Snapshots, listings and backups in pages | Not built. It adds three formats, and the tests below pass without them. |
| A limit on bytes alone | Rejected. Users could not tell in advance whether a list fits. |
| 2,000,000 prefixes in 64 MiB, and messages of 256 MiB | Chosen. The bytes count prefixes and merged ranges, so they are what bounds a state. |

Both limits, and that on the prefixes of one request, decide the results of log entries. They therefore rise with the activation of version 5.
The limit on messages rises at once, because no state needs it before that. The limit on waiting changes stays at 16 MiB.

**Cost.** A server may buffer 512 MiB for one known key. A table whose prefixes never merge reaches 64 MiB earlier: at about 830,000 IPv6 prefixes in a
root, which holds each in three lists. That figure is calculated.

## Tests

`tests/failures/test_large_table.py` has 1,999,999 prefixes in runs of one to four, a fifth of them IPv6, in two regions under a root. Each test runs under traffic and loses no packet.

| Case | Checked |
|---|---|
| A replica with an empty disk, behind 20 Mbit/s | Its snapshot took 17 s in one run, and caused no election. It then saves the last prefix, and the next one is refused. |
| A border with an empty disk, behind 2 Mbit/s | It receives under 1.2 times the bytes that it needs on a fast link. |
| All three replicas lose their disks | `registry recover` works from a backup, and from a border's state file. |
| One `member apply` adds the whole table | No lease ends. |

Tests that fill a limit now use the new value: the two of `validate_growth`, `RemovalLimitsTest`, `test_refusals.py` and `test_connection_limits.py`.
Two tests keep the earlier value, because their data would not reach the new one: `ExclusionsOfChildrenLeaveSpaceForNewPrefixes` and `RequestsOfManyChildrenFitIntoTheirParentsReport`.
