# A transfer gave a third member's prefix to the receiver

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** Every command exited 0. A member beside a hole, or the only member of a block, lost its prefix and its
  traffic.
- **Cause:** A child inferred the transferred prefixes from merged ranges.
- **Fix:** Grants name the prefixes. The child reports every address that the prefix's holder does not hold, and the
  receiver gets no right to those.
- **Cost and limits:** It needs protocol version 4. Before it, upgraded replicas detect a member beside a hole, but not
  a block's only member.
- **Test:** `TransferWaitsForANestedMemberBesideAHole` and `TransferOfABlockWaitsForItsOnlyMember` in
  `tests/unit/ledger/holder_test.cpp`.
