# A router whose `outside` differs from its registered endpoint reports that it is ready (open)

- **Found by:** A known issue, raised again by an independent tester (a model) of the operator's tools.
- **Symptom:** The router starts, carries no tagged traffic, and says `ready` while it is idle. With traffic, it says
  `no peer answers`.
- **Cause:** Nothing compares the two endpoints, and a peer to which the router has sent nothing counts as reachable.
- **Considered:** Refusing a different endpoint would break port forwarding, and the interval of a move between the
  restart and `router update`. An idle router could probe one peer instead; that was not tried.
- **Test:** `tests/operations/test_unregistered_outside.py`, which is expected to fail.
