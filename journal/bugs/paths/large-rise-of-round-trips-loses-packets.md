# A large rise of the round trips loses packets under load (open)

- **Found by:** A developer (a model), in the path simulation.
- **Symptom:** Three borders send 2,700 packets/s to three others, over links that are 60% used. All round trips rise from 20 to 240 ms.
  Eleven of 12 seeds then lose 2 to 188 packets, as `expired_timestamp` or `unacknowledged`. A rise to 140 ms lost none on eight seeds.
  With one border per alliance and unlimited links, a rise to 800 ms loses nothing. Two hops that both rise to 500 ms just before a tenfold rise of traffic lose up to 2,100 packets.
- **Cause:** Not traced. The first lost packets are those of the first 300 ms. All of them time out falsely, so their resends probably overflow the links until their stamps expire.
- **Tried:** [Accepting the new round trip sooner](longer-path-taken-for-a-queue.md) did not change the loss.
- **Test:** `LinkChangeTest.DISABLED_LargeRiseOfRoundTripsUnderLoadLosesNothing`, in `tests/failures/test_path_known_issues.py`.
