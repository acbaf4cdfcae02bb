# Member routers of 0.2.0 lost packets beside upgraded borders

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A member had two routers of 0.2.0, and one was down. When an upgraded border died, 28 to 47 packets were lost.
- **Cause:** That release drops a resent packet unless a fence from each sender shows that no sibling has delivered it. Later
  releases sent no fences.
- **Fix:** While the active version is 2, a router reports a fence for each failed or unready router of a member to its siblings.
- **Cost:** The sender does not hold back direct packets for a fenced router, as 0.2.0 did. Such a member therefore follows the rule
  of later releases: two of its routers can deliver a packet around the failure of one.
- **Tests:** `FenceTest`, and `test_upgraded_border_fails_beside_member_routers_of_0_2_0` in `make test-upgrade FROM=0.2.0`.
