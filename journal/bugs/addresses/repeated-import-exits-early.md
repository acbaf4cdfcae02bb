# A repeated import exited 0 before a router had its prefix

**Found by.** An independent tester (a model) of the registry.

**Symptom.** `prefix import` or `member apply` exited 3 because a router with a lease was cut off. The repetition exited 0 at
once, and that router dropped all 5,001 packets from the new prefix.

**Cause.** The repetition has no difference, so it sends no request. Its own wait omitted the routers' acknowledgements.

**Fix.** It also waits until every router with a lease has the revision that it has read.

**Cost.** An unchanged import can wait for a cut-off router's lease after any other change.

**Test.** `test_repeated_import_waits_for_every_router`.
