# A relaxed network kept the rules of an enforced one

**Found by** an independent tester (a model) of the validation core, and another of the address life cycle.

**Symptom.** After `prefix relax`, a router dropped all packets of unregistered addresses until it restarted.

**Cause.** The network's stage was the maximum over all labels, including those that no address had any more.

**Fix.** The stage comes from the state's address sets.

**Cost.** None known.

**Test.** `federation/test_stale_states.py::test_running_router_returns_to_the_rules_of_a_trial`,
`RuleEnumerationTest.UpdatedTableGivesTheVerdictsOfANewOne`.
