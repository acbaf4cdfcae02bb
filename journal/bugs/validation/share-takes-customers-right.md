# A provider's share included a customer's right to send

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** A customer in another top-level alliance had shared its prefix with a region. A share of the provider's
  covering prefix then let another member there spoof the customer.
- **Cause:** An alliance passed on all of its rights inside a prefix, unless the holder was one of its own members or
  the parent had seen that prefix.
- **Fix:** A child alliance counts as the holder too. An alliance passes on no right through a prefix that its parent
  has not shared as a whole.
- **Cost:** It needs protocol version 4. After a partial `prefix unshare`, a further share starts at the top again.
- **Test:** `ShareOmitsACustomerThatHasSharedItsPrefixWithTheSameRegion` in `tests/unit/ledger/holder_test.cpp`.
