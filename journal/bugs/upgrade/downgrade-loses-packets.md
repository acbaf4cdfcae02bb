# Going back to 0.2.0 lost a member's packets

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A member's three routers went back one at a time, and it lost about 1% of its packets.
- **Cause:** A router of 0.2.0 that has just become ready passes its packets through its siblings. That release therefore took
  3 s to stop, and 0.3.0 only 0.5 s.
- **Fix and cost:** While the active version is 2, a member router with siblings takes 3 s again.
- **Test:** `test_stopping_member_router_outlasts_the_fence_of_a_sibling`. The tester's script, which needs a build of 0.2.0,
  lost 0 of 52,088 packets.
