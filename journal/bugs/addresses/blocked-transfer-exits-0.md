# A blocked transfer was reported as complete

**Found by** a developer (a model), with random seed 777 of the simulation.

**Symptom.** The transfer of a member's /24 was prepared, and then that of a covering /22. The second request completed,
although the /24 blocked it and the rights to send were still changing.

**Cause.** A request kept only those of its addresses that were unsettled. The rights for the /24 had not changed, so the request
dropped it before the child alliance reported the obstacle.

**Fix.** From protocol version 4 on, a transfer keeps all of its addresses until all are settled.

**Cost.** None known.

**Test.** `LifeCycleTest.TransferWaitsForAnObstacleInsideAnEarlierTransfer`.
