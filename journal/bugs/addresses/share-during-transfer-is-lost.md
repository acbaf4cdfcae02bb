# A share during a transfer was lost

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** A share in the old owner's region exited 0 during step 4 of a move, and the right ended with the move.
- **Cause:** The parent had moved the prefix before the region could report the sender.
- **Fix:** An alliance refuses to share a prefix that is being transferred out of it until it has the right from its
  parent, which the transfer needs anyway. The parent's share with the holder's own alliance now omits nested members
  too.
- **Cost:** It needs protocol version 4. Such a share takes a command at each level.
- **Tests:** `ShareOfAnOutgoingPrefixNeedsTheRightOfItsAlliance` and `ShareWithTheHoldersAllianceOmitsANestedMember` in
  `tests/unit/ledger/holder_test.cpp`.
