# The simulation took repeated returns for a loop

- **Found by:** The simulation, with two of its seeds.
- **Symptom:** It reported a loop after 23 hops.
- **Cause:** None of four borders had an onward path. The previous hop tried each once, and each passed the packet
  around the ring. That ends by itself, but the limit allowed for only one return.
- **Fix:** The limit applies to the hops outside the rings. In one pass of a ring, a packet may visit a border three
  times. With these checks, both seeds' packets come to rest.
- **Cost:** None, because the product is unchanged.
- **Test:** `Traffic::follow_datagram`.
