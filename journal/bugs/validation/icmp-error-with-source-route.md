# The exception for ICMP errors admitted source routes

**Found by** an independent tester (a model) of the validation core, and another of the gateways.

**Symptom.** 100 of 100 ICMP errors with an enforced source and a source route were delivered, with the dummy source.

**Cause.** Only the other exceptions tested for a source route.

**Fix.** `find_exception` tests for it first.

**Cost.** None known.

**Test.** `NodeTrafficTest.NoExceptionCarriesASourceRoute`, `RuleEnumerationTest`.
