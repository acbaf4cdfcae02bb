# A share cut off a 6to4 site

- **Found by:** An independent tester (a model) of the fixes to rules and clocks.
- **Symptom:** After `prefix share` for a site's prefix or for its IPv4 prefix, the owner's router dropped 50 of 50
  packets from the site as `source_not_owned`.
- **Cause:** The site and its IPv4 address had to have the same senders.
- **Fix:** Only those of the IPv4 address count.
- **Cost:** None known.
- **Test:** `test_share_keeps_the_owners_6to4_traffic` in `tests/federation/test_six_to_four.py`.
