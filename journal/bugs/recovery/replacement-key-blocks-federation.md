# A replacement with a key of the parent blocked joins in other regions

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A region replaced a replica by one with the key of a parent's replica. The command exited 0, and new address
space in another region then never settled.

**Cause.** The parent ignores a report whose replica keys have another role there.

**Fix.** The child's leader refuses a key that has another role in its copy of the parent's state. A leader that has not
reached the parent since its start cannot check that. A second replacement, with a new identity, then ends the stall.

**Tests.** `test_replacement_with_the_key_of_a_parent_replica_is_refused` in `tests/failures/test_registry_procedures.py`.
