# One address decided whether a 6to4 relay exists

- **Found by:** An independent tester (a model) of the fixes to rules and clocks.
- **Symptom:** After a member had registered `2002::/48`, 50 of 50 spoofed packets reached another member's enforced
  6to4 site. After a relay had excluded `2002::/24`, another member's 6to4 traffic was dropped.
- **Cause:** The [fix for sites](6to4-site-unprotected.md) took a protected address `2002::` for a relay's
  registration of all 6to4.
- **Fix:** A relay is any protected /22 of 6to4.
- **Cost:** None known.
- **Tests:** `test_unrelated_prefix_keeps_a_site_enforced` and `test_exclusion_of_a_relay_keeps_the_traffic_of_sites` in
  `tests/federation/test_six_to_four.py`.
