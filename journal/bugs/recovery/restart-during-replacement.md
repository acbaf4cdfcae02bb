# A restart during a replacement stopped the registry

**Found by.** The simulation had shown three deadlocks, which its operator then avoided. An independent tester (a model)
of the registry reproduced the first with processes.

**Symptom.** First: a replica restarted after `replica replace`, and `alliance export` then failed for lack of a leader.
Second: both remaining replicas restarted before they had stored the replacement, and waited for the replaced one.
Third: a removed witness could not find a leader that was appointed later, so its removal stayed unconfirmed.

**Cause.** In each case, the node that needed the certificate of the replacement could get it from no replica that had
it.

**Fix.** Any replica sends its certificates to `alliance export`, which uses them if they show a replacement and no
leader has answered for 5 s. A replaced replica sends them to its former peers, and every replica to a removed witness.
The simulated operator now stops the old replica early, updates no other replica's descriptor before the new one is
ready, and switches off no removed border.

**Tests.** `ReplacementTest`, and `test_replacement_finishes_after_another_replica_restarts` in
`tests/failures/test_registry_procedures.py`.
