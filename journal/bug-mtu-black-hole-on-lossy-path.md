# A narrow path with random loss dropped large packets for seconds

**Found by.** An independent tester (a model) of paths and congestion.

**Symptom.** With 5% loss and a round trip of 80 ms, a fall of the path MTU from 1,500 to 1,400 bytes lost 40% of the traffic for 12 s.
On a lossy IPv4 path of 1,200 bytes, the large packets of the first 1 to 4 s were lost.

**Cause.** Data kept its size until the probes had ruled out random loss, which takes a timeout per attempt. The resends were too
large as well, and exhausted the budget. The sender then started a rate limit from the deliveries during that time.

**Fix.** The data itself now detects a black hole: 32 lost datagrams of sizes that no path has carried since, and another one 40 ms
later. Data then falls to 1,280 bytes, or to 576 after a failed round of probes, until the search confirms more. Sparse
traffic does not reach that count, so a packet's fourth and later resends use only a confirmed size. The tester's cases lose nothing.

**Cost.** After an outage of a lossy path, packets above 1,280 bytes are split until a probe has passed, as on a lossless path.

**Tests.** `LossyNarrowPathTest` in the path simulation.
