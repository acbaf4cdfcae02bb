# A blocked transfer stopped a transfer nested in it

- **Found by:** A developer (a model), by reading, and then with the address model.
- **Symptom:** A customer's prefix was prepared for a move. A transfer of its provider's covering prefix then ended the
  new gateway's right to send, and both transfers waited for ever. A transfer inside a prepared one of the same receiver
  moved its prefix, but never completed.
- **Cause:** A child reported obstacles as addresses, which applied to every transfer of them. In the second case, the
  covering prefix kept the acceptance.
- **Fix:** A report has separate restrictions for the outgoing prefixes that lie inside another one. An acceptance ends
  with its move.
- **Cost and limits:** It needs protocol version 4. With three nested transfers of different holders, the two inner ones
  still wait for each other. If one receiver accepts the covering prefix first, both wait until one is cancelled.
- **Tests:** `BlockedTransferDoesNotDisturbATransferNestedInIt`, `TransfersOfTwoLevelsGiveRightsOnlyForTheirOwnPrefixes`
  and `TransferCompletesInsideAPreparedOneOfTheSameReceiver` in `tests/unit/ledger/holder_test.cpp`.
