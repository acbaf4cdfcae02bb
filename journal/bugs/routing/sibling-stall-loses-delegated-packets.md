# A router without routes loses packets while its only sibling stalls (open)

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** A discard route has replaced one router's interior routes. Three stalls of its sibling, of 0.3 s each,
  lost 368 packets at 800 packets/s. Stalls of 0.1 s lost none.
- **Cause:** Since the [fix for unused address space](guessed-route-waits-for-dead-sibling.md), a packet without a
  known route waits for no sibling. Once the sibling leaves the ring, the router delivers into the discard route, and
  acknowledges the packet.
- **Attempt:** None yet. The tester suggests waiting while the sibling is still reachable, or only for routes that have
  existed. Undoing that fix would lose all tagged traffic of a sparsely routed member after one crash.
- **Test:** `tests/carrier/test_sibling_stall.py` is expected to fail.
