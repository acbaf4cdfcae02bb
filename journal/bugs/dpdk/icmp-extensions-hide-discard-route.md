# ICMP extensions hid a discard route from a DPDK router

Found by an independent tester (a model).

**Cause.** `ExpiryProber` recognized an answer by its exact size and its last four bytes. An edge router that appends RFC 4884 extensions
never seemed to answer, so the router had no evidence of a change when a discard route replaced a route.

**Fix.** The marker is read from the quoted probe. The fast path now passes all ICMP packets to the full parser, instead of two sizes.

The first version of this fix read the protocol of a malformed frame's empty payload, which the size check had excluded. The differential test found
that under the sanitizers.

**Test.** `ExpiryProberTest`.
