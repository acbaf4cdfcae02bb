# Member routers of 0.2.0 lose packets beside upgraded borders (open)

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A member has two routers of 0.2.0, and one is down. When an upgraded border dies, 28 to 45 packets are lost.
- **Cause:** That release drops a resent packet unless a fence from each sender shows that no sibling has delivered it. Later
  releases send no fences. The drop is in the code of 0.2.0.
- **Not tried yet:** Sending fences again while the active version is 2. Upgrading such members first avoids the loss.
- **Test:** `test_upgraded_border_fails_beside_member_routers_of_0_2_0`, expected to fail, in `make test-upgrade FROM=0.2.0`.
