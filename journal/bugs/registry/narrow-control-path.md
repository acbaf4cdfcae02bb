# A narrow IPv4 path ended a lease

**Found by** an independent tester (a model) of the host environment.

**Symptom.** On an IPv4 path of 1,200 bytes without ICMP, one larger change ended a router's lease for good.

**Cause.** Control connections used segments of 1,220 bytes, which assumes the minimum MTU of IPv6.

**Fix.** IPv4 listeners announce 536 bytes.

**Cost.** A state takes about 2.3 times as many packets on IPv4. The servers must be upgraded.

**Test.** `carrier/test_narrow_paths.py::test_large_state_crosses_an_ipv4_path_below_the_ipv6_minimum`.
