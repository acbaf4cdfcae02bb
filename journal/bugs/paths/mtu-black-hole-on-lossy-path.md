# A narrow path with random loss dropped large packets for seconds

**Found by.** An independent tester (a model) of paths and congestion.

**Symptom.** With 5% loss and a round trip of 80 ms, a fall of the path MTU from 1,500 to 1,400 bytes lost 40% of the traffic for 12 s.

**Cause.** Data kept its size until the probes had ruled out random loss, which takes a timeout per attempt. The resends were too
large as well, and exhausted the budget. The sender then started a rate limit from the deliveries during that time.

**Fix.** The data itself now detects a black hole: 32 lost datagrams of sizes that no path has carried since, and another one 40 ms
later. Data then falls to 1,280 bytes, or to 576 after a failed round of probes, until the search confirms more. The tester's case loses
nothing. Sparse traffic needed [a further rule](narrow-lossy-path-loses-first-packets.md).

**Cost.** After an outage of a lossy path, packets above 1,280 bytes are split until a probe has passed, as on a lossless path.

**Tests.** `LossyNarrowPathTest.FallingMtuLosesNothing` in the path simulation.
