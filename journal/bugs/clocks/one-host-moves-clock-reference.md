# One host's clock step became the reference of other routers

**Found by** an independent tester (a model) of the fixes for clocks.

**Symptom.** The nearest host, with a replica and a border, stepped by 1.4 s. Routers at -250 ms then dropped everything
as `clock_invalid`, and about 22,000 of 29,000 packets were lost.

**Cause.** The reference was the median of all servers, and that host had two of the first three replies. Since the fix
for a [shared host's step](shared-host-clock-step.md), a later tie kept the wrong value.

**Fix.** The reference is the median of either the replicas or the witness servers, so each host counts once.

**Cost.** None known.

**Test.** `failures/test_clock_reference_tie.py`, `ClockReferenceTest.HostWithTwoServersDoesNotMoveTheOffset`.
