# A transfer moved only a part of a member's prefix

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** Every step exited 0, and half of the prefix became unreachable.
- **Cause:** The root still listed a longer prefix that no member had, and left it with the old region.
- **Fix:** The region reports the transfer as blocked until `prefix remove` withdraws the longer prefix.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `TransferWaitsUntilItMovesTheWholePrefix` in `tests/unit/ledger/holder_test.cpp`.
