# A router whose `outside` differed from its registered endpoint reported that it was ready

- **Found by:** A known issue, raised again by an independent tester (a model) of the operator's tools.
- **Symptom:** The router carried no tagged traffic, and said `ready` from 3 s to 8.5 s after its start.
- **Cause:** A peer counts as reachable until the first poll of an idle router has failed.
- **Fix:** If the two endpoints differ, the router is ready only once a peer has answered, and the reason names both.
  Refusing the difference would break port forwarding.
- **Cost and limits:** An idle router behind port forwarding can report `ready` about 3 s later.
- **Test:** `tests/operations/test_unregistered_outside.py`.
