# A deposed leader denied a change that was saved

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** A new administrator's commands exited 1 with "access denied", although the new leader saved most of them.

**Cause.** The command sent its request to all replicas, and took the first denial of any self-declared leader as final.
That leader answered from its own state.

**Fix.** A command first sends a probe, and sends the change only to a replica that answers it as the leader. A denial
is a refusal only if no copy has been sent. A refusal that is not in the log counts only if a single copy has been sent.
A leader confirms its term with a read before it denies a key.

**Cost.** Each change needs one more round trip to the leader, and one from the leader to a follower.

**Tests.** `RegistryClientTest`, and `test_deposed_leader_does_not_deny_a_new_administrator` in
`tests/failures/test_registry_procedures.py`.

**A regression.** That read [kept a large request from its denial](large-request-gets-no-denial.md).
