# A transfer restored an ended exclusion

- **Found by:** Independent testers (models) of address administration and of recorded histories.
- **Symptom:** A range that was included after the preparation could be spoofed after the last step.
- **Cause:** The receiver's copy of the exclusions was made once.
- **Fix:** The copy follows the holder's exclusions, and is replaced when the prefix moves.
- **Cost and limits:** It needs protocol version 4. Before it, the leader refuses the last step.
- **Test:** `TransferRestoresNoEndedExclusion` in `tests/unit/ledger/holder_test.cpp`.
