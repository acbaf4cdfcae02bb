# Expected failures that can fail

## Problem

With `path_simulation` replaced by a script that only exits 139, `test_path_known_issues.py` of 0.4.0 reported 20 expected failures.
Of 56 expected failures, 5 were strict, and 34 accepted any assertion or timeout. A crashed node or a broken set-up looked like the known bug.

## Decision

`mark_known_issue` accepts only a subclass of `KnownIssueError`, which only a test's last check raises. It is strict unless the bug is a race.
`AvailabilityError` is no such subclass, because the traffic of a set-up raises it too. `scripts/lint.sh` refuses any other `xfail`.

Thirteen of the path cases were single random seeds at which an ordinary scenario had once failed. Any change to the limiter moves those
seeds, so a pass would have proved nothing. Each scenario now runs at the seeds 7000 to 7099, and its count of failures may only fall.
The test's table has the counts. They were measured with the limiter of 0.4.0, and include no crash, duplicate or misdirected packet.
The 1,900 runs took 75 minutes in all on shared CPUs, so the test is `long`. `LimitEndsWithinSixSecondsOfARepair/7`, which was listed with one seed,
fails at 13. `HeavySenderCostsALightBestEffortSenderNothing/2` no longer fails at any of them.

## The DPDK cases

The four cases at 2 and 3 Mpps passed unless every packet was lost. They must now deliver 1 Mpps, the rate that another test requires without loss.
The worst earlier run on 32 CPUs delivered about 1.4 Mpps. The bound itself has run only on 12 CPUs that compilers kept busy. There the cases
delivered 0.53 to 0.73 Mpps and failed, so it still needs a run on an idle machine. On 12 reserved CPUs of the same machine, the two cases with a killed border delivered 0.81 and 0.85 Mpps
(release 0.4.0: 0.69 and 0.75), so they fail the bound. Six routers delivered all of 2 Mpps ([wire-time.md](wire-time.md)).
