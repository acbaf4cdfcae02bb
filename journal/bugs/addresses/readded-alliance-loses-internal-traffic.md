# Adding a removed alliance again stopped its internal traffic

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** With a dead border in another region, the alliance's members lost all packets to each other for 12 s.
- **Cause:** The removal still quarantined the addresses, so the first grant had none, and the child applied it. `lab
  attach` also added the child before its prefixes.
- **Fix:** The child's leader proposes no grant while a removal's quarantine covers addresses that the child uses. `lab
  attach` adds the child and its prefixes in one request.
- **Cost:** None.
- **Test:** `test_quarantine_in_the_parent_stops_no_internal_packet`.
