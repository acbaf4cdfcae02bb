# A share of another alliance's prefix inside a block covered a nested member

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** A /20 inside a region's /16 belonged to another alliance. After a share of the /20, the sender delivered
  100 of 100 packets from a /24 of that region's member.
- **Cause:** The region took the /20 for an aggregate of its members, and its parent took the region for the holder.
- **Fix:** A prefix with another alliance's addresses is no aggregate, unless it is a whole block or registered in the
  sharing alliance. A region reports the members in such a prefix, and the sharing alliance omits them.
- **Cost:** It needs protocol version 4. A part of a block that has another alliance's prefix in it can be shared only
  member by member.
- **Tests:** `ThreeLevelTest.ShareOfAnotherAlliancesPrefix*` in `tests/unit/ledger/holder_test.cpp`.
