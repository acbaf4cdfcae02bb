# Multicast and link-local prefixes were registered

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** `member apply` accepted 224.0.0.0/8 and fe80::/10.
- **Cause:** Only the length of a prefix was checked.
- **Fix:** The leader refuses such a prefix unless the addition is forced.
- **Cost:** None.
- **Test:** `test_multicast_and_link_local_prefixes_are_refused`.
