# A restart after a host's loss can stop a small region (open)

**Found by.** An independent tester (a model) that checked recorded requests under faults.

**Symptom.** Of three hosts with a replica and a border each, two had a member. One of those was lost, and 12 s later
the other restarted. No router had a lease until the registry was repaired.

**Cause.** The witnesses were two borders and one member. The restarted border and member may not attest, because their
disks may be old, and the third host has one vote of three. This happens whenever the restarted host has more members'
votes than the remaining one.

**Options.** None was built. The restarted host could confirm a removal by itself, so the remaining border may lack a
confirmed revision and must not renew leases. A fix has to make every confirmation wait for both of two primary
witnesses. Then the second border's failure blocks changes that are confirmed today. It also needs answers from
witnesses without a lease, so that one stolen border key renews nothing, and a new run of the lease model.

**Tests.** The case with two members in `tests/failures/test_second_host_restart.py` is expected to fail.
