# A share covered a nested member that had a share of its own

- **Found by:** An independent tester (a model) that attacked the fixes of address administration.
- **Symptom:** A provider's sender could spoof the customer. Conversely, an inclusion ended a right for a transferred
  part.
- **Cause:** The sender's alliances could not tell the two rights apart, and a share was checked whenever the shared
  ranges grew.
- **Fix:** Each share is checked once, when it is given. Grants list the rights that a covering prefix does not include.
- **Cost and limits:** It needs protocol version 4.
- **Test:** `tests/life_cycle/test_nested_shares.py`.
