# Tests used an IPv6 address before the kernel had accepted it

**Symptom.** About one run of the suite in two failed a random IPv6 case. `test_port_forwarding_admits_no_spoofed_packet` received none of 20 genuine
packets, and the control query of `test_dns_reflection_reaches_victim_only_without_routers` got no answer.

**Cause.** Both tests run `ip address add` just before they send. The address is tentative at first, even with `accept_dad=0` and on `lo`. One kernel
thread for all namespaces clears the flag, under the lock that every change of a link takes. A probe beside the suite usually saw no delay, and at most 0.62 s.
Until then, packets to the address are dropped, and `bind` fails. The DNS test ignored that error, so its spoofed query could go unsent.

**What failed.** Adding 3,000 addresses in another namespace did not delay that thread, so the failure has no reproduction on demand.

**Fix.** `Host.run` returns only once its namespace has no tentative address on a link with a carrier. The DNS test checks that its query timed out.
