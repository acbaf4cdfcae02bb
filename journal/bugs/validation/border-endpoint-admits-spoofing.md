# A border could exempt any member's host

**Found by** an independent tester (a model) of the validation core.

**Symptom.** A border registered a foreign member's host as its endpoint. That member's router then delivered 200 of 200
spoofed packets to the host.

**Cause.** A router's own key could set any endpoint, and gateways exempt the endpoints of all borders above them.

**Fix.** The leader refuses a protected address from any key but that of its owner or of an administrator of the whole
alliance. An unprotected address can become a member's later, so version 4 also records which endpoints a router has set
itself. Other gateways ignore those.

**Cost.** A move to another network's address needs an administrator. Endpoints from before the activation count as
approved, so `alliance activate` first searches the audit log, and is refused until an administrator has repeated each that a border has set.

**Test.** `access/test_endpoints.py`, `upgrade/test_activation.py::test_activation_does_not_approve_an_endpoint_that_a_border_has_set`.
