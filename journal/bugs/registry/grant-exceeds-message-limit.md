# A parent's grants made a child's ledger unreadable

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** A region with 684,000 IPv6 prefixes was delegated 409,000 more. Its listings and backups then exited 1.
- **Cause:** The limit on addresses applies to requests. A child cannot refuse a grant, and its parent cannot see its
  size.
- **Fix:** A message may have 128 MiB instead of 64, which holds a full alliance, a [removal](oversized-ledger.md)
  and the largest grant.
- **Cost:** A server may buffer 256 MiB for a known key. Nodes of 0.3.0 keep the old limit.
- **Test:** `RemovalLimitsTest.FullLedgerFitsIntoAMessageAfterTheLargestGrant`, at a thousandth of that size.
