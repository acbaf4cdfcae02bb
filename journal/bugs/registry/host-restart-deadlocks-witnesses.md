# A restart after a host's loss can stop a small region (open)

**Found by.** An independent tester (a model) that checked recorded requests under faults.

**Symptom.** Of three hosts with a replica and a border each, two had a member. One of those was lost, and 12 s later
the other restarted. No router had a lease until the registry was repaired.

**Cause.** The witnesses were two borders and one member. The restarted border and member may not attest, because their
disks may be old, and the third host has one vote of three. This happens whenever the restarted host has more members'
votes than the remaining one.

**Why no lease rule can fix it.** Call the lost host A, the restarted one B and the third C. In a second history, C is cut
off for a moment. The replicas of A and B save a removal, and B's witnesses confirm it. Then A fails, B restarts with old
disks, and the cut ends. Every running node has now seen what it sees in the test. A lease would undo a confirmed removal
there, so none can be granted here.

**Options.** Only a change to what makes that history possible helps, and each gives up something else. None was built.

| Option | Price |
|---|---|
| A restarted witness trusts its disk | A restored disk readmits a removed member. |
| Either of two remaining borders is a quorum | One border's key can keep a removed member. |
| A confirmation needs both remaining borders, and either may vouch for restarted witnesses | No change completes after the second border's failure. One faulty border and old disks can undo a confirmed removal. |
| A confirmation needs both remaining replicas, and the one that has not restarted vouches for restarted witnesses | That is free while the third replica is down. But one faulty replica and old disks can then undo a confirmed removal without the leader's role. |
| The leader appoints no member on a border's host | It does not know which nodes share a host. |

Every option that keeps the leases lets one host decide what is newest, and so lets a confirmed removal be missed. P4 takes
precedence over P2, so the outage stays.

**Tests.** The case with two members in `tests/failures/test_second_host_restart.py` is expected to fail.
