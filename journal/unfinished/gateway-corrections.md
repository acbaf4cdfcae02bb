# Gateway: follow-up to the kernel path

The kernel path is on main ([its design](../design/gateway-kernel-path.md)). `gateway-corrections.patch` has three small corrections that are ready to apply.

| Change | Tested |
|---|---|
| The watcher adds the drops of the nftables chain to the router's counters. On main, a customer link's foreign sources are dropped uncounted. | `test_customer_uses_only_the_sources_that_are_routed_to_it` with a new assertion, and two tests of the tables. clang-tidy is clean. |
| The conversion also removes the XFRM policies of priority 7301, and ignores addresses on the devices. On main, a host that goes from 0.3.0 to 0.5.0 without a boot keeps those policies, which block its own protected addresses. | No test |
| `bench.tun_rate` compares non-members' traffic with a plain router. On main it should stop there with "do not saturate", because that traffic no longer queues. | One run of 3 rounds on a busy machine: 0.69 of plain outbound (worst 0.60), and 0.59 inbound (worst 0.30). The ratios include the generator. |

## Next steps

1. Apply the patch. Run `make bench-tun` on an idle machine, and replace the figures of release 0.2.0 in `docs/performance.md`. The project has no command yet for the flood's rate.
2. Run `make test-installation` and `make test-upgrade`. Neither has run with the kernel path, so the watcher's unit (now with CAP_SYS_ADMIN) and the edits in `tests/installation` are untested.
   The refusal of a kernel without BPF has no test either.
3. Let an independent tester try to get a spoofed packet through, and check the journal's list of replaced tests. The differential test fails if the parser ignores routing headers, which is the only mutation tried.
   It covers transit packets and the host's output, but not the host's input.
4. Profile. The programs parse each packet at both links through helper calls, look up three link entries, and look up an outbound source twice. nftables adds two hooks.
   Then try a BPF ring buffer instead of TUN reads. Members' traffic is at 0.30 to 0.36 of the plain rate, and the goal is 0.5.
5. Open points of the design:
   - A packet for a member needs a route on the gateway. 0.4.0 did not need one.
   - A sibling link counts as an inside link for routed customers, so a default route through it makes every unprotected source a customer's.
   - A sibling link needs all other routers to be ready, and not only the one behind it.
   - A customer that is a member still needs `customer_prefixes`. `zanmere explain` does not know routed customers.
   - Packets for a node's address, with an embedded IPv4 source, or with a would-be drop reach the router without a rate limit.
   - The conversion does not read iptables-legacy.
   - The programs do not use the queue secret. The router's sockets do.
   - VLAN devices, bonds, XFRM interfaces, real ESP and arm64 are untested. The development kernel lacks the first three. Debian's kernel has them, and runs the tests under QEMU
     with the root directory shared over 9p, at about 90 s for each test with a pair of gateways.
   - `src/gateway` had 5,706 lines in 0.4.0, and has about 5,680 with the patch. Removing `previous_release.cpp` in the next release frees about 170.
