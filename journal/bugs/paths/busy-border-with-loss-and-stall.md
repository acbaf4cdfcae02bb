# Packets expired behind two busy borders after loss and a stall

**Found by.** A developer (a model), in the path simulation on seeds outside CI's.

**Symptom.** One of three borders was dead, and the others carried 62% of their CPU capacity. One of them got 10% loss and stalled for
250 ms. On 2 of 60 seeds, up to 507 of 96,000 packets were lost.

**Cause.** The stall's rewind left a queue of 350 ms at the other border. Its workers' queues differed, so the longest caused a
false timeout. Each such timeout rewound up to 1 s of traffic to the first border, whose queue then did the same. Rewound packets were up
to three quarters of a border's input, and datagrams expired in its queue.

**Fix.** A timeout starts no rewind while the peer has acknowledged anything in the last 40 ms, because it then recovers those packets
itself. The rewind follows a later timeout, once the answers end or that one worker has been silent for 1 s. No packet is lost on the 60 seeds.

**Cost.** If one worker of a border hangs while the others answer, the rewind is up to 1 s later.

**Tests.** `BusyBorderTest` in the path simulation.
