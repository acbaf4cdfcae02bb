# The memif test client lost its first packets

**Found by.** A run of the tests, which lost 53 of 20,000 packets.

**Cause.** The client gave the router buffers only when its sink's thread first polled, which could follow the first delivery.

**Fix.** It polls each ring once before it sends.

**Tests.** With that thread delayed by 40 ms, `test_frames_cross_six_routers_and_no_socket_during_a_seed_change` lost 99
packets without the fix, and none with it.
