# A router with an empty disk needs a replica (open)

**Found by** a developer (a model), who compared the manual's limits with the promises.

**Symptom.** A router starts with an empty disk while all three replicas are down. It is not ready within 10 s, although its
witnesses run. With one replica it is ready in time.

**Cause.** Without a state, its descriptor is all that it has. That names only the replicas.

**Why it is open.** Its inputs contain no address of a witness, and no seed with which it could verify a peer. The descriptor would have to
list the borders, and be distributed again whenever they change. We have not tried that.

**Test.** `failures/test_router_restart.py::test_router_with_an_empty_disk_recovers_during_a_registry_outage`, with an expected failure.
