# Measuring a rate that can be trusted

| Problem, and how it showed | Decision |
|---|---|
| A 64 MiB receive buffer absorbed the overload of short trials: no loss, at 1.2 cores on one CPU. | A trial also fails if its median latency exceeds 1% of its duration. |
| A generator that skipped its backlog beyond 2,048 packets was invalid after every stall of its virtual CPU, and the search descended from 4.9 to 1.9 Mpps. | It catches up on 20 ms, and the reported rate is what it did send. |
| One trial's queue reached the next trial's sink and counted as corrupt. | The sink drains for as long as packets arrive. |
| Waking a blocked sink took 12% (`imix`) to 40% (`plain`) of the router's profile. | The sink polls. The report keeps the blocking case. |
| The generator joined two peers' datagrams in one GSO batch, which reaches one worker. | It flushes after each peer. |
| Bisection turns one stall into a halved result. | The search saturates the device and steps down. |
| A long trial that was aborted with a standing queue showed no loss after draining, and passed: 3 of 9 tagged `imix` results, at up to 3.2 Mpps. | An aborted trial fails. The `imix` rows were measured again at 9baf234. |

Flows have Zipf exponent 0.8. At 1, the largest of 65,536 flows has 8.6% of the packets, and since a
flow stays on one worker, no router could get more than 5 times one worker's rate from 8.

Sequence numbers are per flow, and a bitmap of missing ones is allocated at the first gap. That tells
late packets from duplicates at any distance and costs nothing without loss.
