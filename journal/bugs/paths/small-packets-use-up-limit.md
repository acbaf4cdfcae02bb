# A light member with small packets lost a quarter of them under a limit

**Found by.** An independent tester (a model) of paths and congestion.

**Symptom.** One member overloaded a link of 20 Mbit/s with packets of 1,200 bytes. Another then sent 3,000 packets/s of 64 bytes,
and lost 12% to 28% for as long as that lasted. The link was under half used.

**Cause.** The limit counted packets, while the scheduler divided it by size plus 256 bytes. The small packets alone exceeded it.

**Fix.** A packet takes tokens in proportion to that cost, and each interval converts the limiter's rates to the new mean cost. The
rate below which the limiter suspects a flood is the lower of its values in packets and in costs.

**Cost.** If CPU time is the bottleneck, new small packets exceed its capacity until the limit has fallen. Resends covered that in
the simulation.

**Tests.** `SmallPacketsTest` in the path simulation.
