# A router without a lease passed spoofed packets to node ports

**Found by** an independent tester (a model) of the fixes to rules and clocks.

`find_exception` ignored the lease. A trial's exception now needs one. That for a customer's listed nodes is open, because
it would cut those nodes off. Test: `test_exceptions_without_lease.py`.
