# The removal of a large member made the ledger unreadable

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** While the removal of a member with 650,000 IPv6 prefixes was unconfirmed, listings and backups exited 1. A replica
  that was appointed meanwhile got no snapshot, even after the confirmation.
- **Cause:** The limit on a state assumes that a removal at most doubles the ledger. The ledger kept the member's address ranges
  three times, and exceeded the limit on a message. A leader sends only its stored snapshot.
- **Fix:** A removal keeps no address ranges. `member list` takes them from the quarantine. A leader renews an oversized snapshot,
  as 0.3.0 may have left it, when a follower needs it.
- **Cost and limits:** `member list` shows no pending addresses for a member that is being removed. No digest covers the
  changed field.
- **Test:** `UnconfirmedRemovalAtMostDoublesTheLedger` and `SnapshotAboveTheMessageLimitIsRenewedForATransfer` in `tests/unit`.
