# A transfer gave withdrawn addresses to the receiver

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** The receiver owned a departed customer's announced prefix, which could be spoofed.
- **Cause:** A moved prefix counted as a new registration.
- **Fix:** Withdrawn addresses stay withdrawn within an alliance. They block a transfer out of it until they are
  released or registered above.
- **Cost and limits:** It needs protocol version 4. Before it, the leader refuses such a transfer within its alliance.
- **Test:** `TransferTakesNoWithdrawnAddresses` in `tests/unit/ledger/holder_test.cpp`.

With mixed active versions, the address model showed it again below a parent at version 3. A region at version 4 now reports the
withdrawn range as an obstacle (`TransferAtAnEarlierParentWaitsForAWithdrawnRange`).
