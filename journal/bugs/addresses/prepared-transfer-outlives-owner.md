# A prepared transfer outlived the owner

- **Found by:** An independent tester (a model) that checked recorded histories.
- **Symptom:** Its receiver spoofed the prefix's next owner in 428 of 428 packets.
- **Cause:** Nothing removed an incoming prefix.
- **Fix:** A change of holder cancels the transfer upwards. Alliances on the receiver's side drop the prefix when it
  would apply to another offer or holder. Dropping it at once would have made the manual's `prefix remove` fail there.
- **Cost and limits:** It needs protocol version 4. While an alliance above has an earlier one and keeps the transfer, the
  leader refuses to assign the addresses (`NoAdditionWhileAnEarlierParentKeepsATransferPrepared`).
- **Test:** `PreparedTransferEndsWithTheHolder` in `tests/unit/ledger/holder_test.cpp`.
