# A router that starts slowly returns to routing without a lease

**Symptom.** `test_traffic_leaves_a_killed_router_and_returns[dpdk-bird]` lost a packet 5 s after the kill, on a busy machine. The restarted router
passed BGP from 60 ms before its first lease.

**Cause.** A starting router assumes for 3 s that a sibling of unknown state is ready, and so stays withdrawn. Those 3 s counted from the start of the
process. DPDK took 4.4 s to open its ports, so the first decision already found no ready sibling. Physical cards are often that slow.

**Fix.** The 3 s count from the first decision. `WithdrawalPolicyTest.AssumesAReadySiblingOnlyWhileItStarts` fails without that.
