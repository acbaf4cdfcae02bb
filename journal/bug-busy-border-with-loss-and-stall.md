# Packets expire behind two busy borders after loss and a stall (open)

**Found by.** A developer (a model), in the path simulation on seeds outside CI's.

**Symptom.** One of three borders is dead, and the others are nearly at their CPU capacity. One of them gets 10% loss and stalls for
250 ms. On 2 of 60 seeds, up to 507 of 96,000 packets are lost.

**Cause.** Only partly traced. The counters show that packets expire, and that the senders reach their bound on the queue.

**Tried.** Delaying new packets for each resend added expiries, so that applies only while no limiter of the route is active.

**Tests.** `tests/failures/test_path_known_issues.py`.

**Related.** That file also has two untraced cases. Two links with 10% loss in series lose one of 90,000 packets on 1 of 300 seeds. A
border that slows to 200 packets/s per worker delays a packet by up to 1.3 s on about 1 of 20.
