# Transfers of adjacent prefixes blocked each other

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** Neither of two adjacent prefixes moved within 70 s.
- **Cause:** The child merged them into one block with two owners.
- **Fix:** Grants name the prefixes.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `TransfersOfAdjacentPrefixesAreIndependent` in `tests/unit/ledger/holder_test.cpp`.
