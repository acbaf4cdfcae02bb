# A lossy IPv4 path below 1,280 bytes lost its first large packets

- **Found by:** An independent tester (a model) of paths and congestion.
- **Symptom:** With an MTU of 1,200, a round trip of 80 ms and 1% or 5% loss, the large packets of the first 1 to 4 s
  were lost: about 270 of 2,200.
- **Cause:** No resend was split below 1,280 bytes until the search had ruled out two sizes. Random loss makes that take
  longer than a packet's six resends.
- **Fix:** Data falls to 576 bytes after a [black hole](mtu-black-hole-on-lossy-path.md) and a failed round of
  probes. Sparse traffic shows no black hole, so a packet's fourth and later resends use only a confirmed size. The
  tester's case loses nothing.
- **Cost:** Such resends can take more datagrams than the path needs.
- **Test:** `LossyNarrowPathTest.FirstLargePacketsAreDelivered` in the path simulation.
