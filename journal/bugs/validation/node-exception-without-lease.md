# A router without a lease passed spoofed packets to node ports

**Found by** an independent tester (a model) of the fixes to rules and clocks.

**Symptom.** A provider was cut off, and got a new prefix. It passed 50 of 50 outside packets with such a source to a routing port of a
customer's listed host, and the customer trusted them by `interior_prefixes`. A router that had missed its enforcement did the same.

**Cause.** `find_exception` ignored the lease. Its exception is for sources that are not behind the router, which an outdated
state cannot tell.

**Fix.** The exception needs a lease. Nodes that the provider knows, by its state or by `hosted_nodes`, pass by the exact filter instead.
Those are all that its own next lease can depend on.

**Cost.** While the provider has no lease, a customer's nodes of another alliance and its routing sessions are cut off, unless
`hosted_nodes` and `routing_peers` list them.

**Test.** `federation/test_exceptions_without_lease.py`.
