# The simulation took a queued packet for a lost one

- **Found by:** A developer (a model), with further seeds of `LifeCycleTest`.
- **Symptom:** "A packet is lost" at a border, just after one of its next hops had been cut off from its registry.
- **Cause:** The border had counted no drop. It was resending two earlier packets, and had queued the new one. The test required
  that a packet crosses all hops in one instant.
- **Fix:** The test waits up to 100 ms for a router to send the packet, and follows it from there. It must still be delivered.
- **Cost:** None, because the product is unchanged.
- **Test:** `Traffic::wait_for_release`.
