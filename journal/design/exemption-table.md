# One table of the packets that pass without a tag

**Problem.** Which bare packets pass whatever their stage was written in four forms: `NodeTrafficFilter::matches_packet`,
`is_host_session` and `may_be_node_traffic` in `src/rules`, and five nftables chains of the gateway. The routing protocols were listed
three times. The copies had drifted apart. A provider passed a connection request from port 179 to any port of a customer's node, which
the customer's own router refuses. A host session was exempt with a source route, and only the DPDK port's parser prevented that.

**Options.**

| Option | Verdict |
|---|---|
| Rows of `{address set, protocol, ports, direction}`, built for each state | The rows about a pair of ends need a product of two sets, such as every server with every node. A kernel program would need an interpreter and a map of rows. |
| Constant rows over *roles*, and one map from an endpoint to its roles | Chosen. The 13 rows are `constexpr`, and the state only fills the map. |

`rules/exemptions.h` needs no C++ library, so it compiles for BPF. With constant roles, the compiler removes the rows that cannot match:
the test for the host's own sessions becomes fewer than 100 instructions. No row has a `needs_lease` column, as first planned. The lease
decides which roles an end gets (`kCustomerHost` needs one), and that is a question for `Rules`.

**Differences from the old verdicts.** The table is a union of rows, and the old code returned early for a server's endpoint. So a server that
listens on an ephemeral or node port now also gets the segments that any other such port of its host gets. DHCP between equal addresses, and
the connection request above, no longer pass. `rule_enumeration_test.cpp` and `tests/differential` pass unchanged.

**Not in the table.** Frames that never leave a link (ARP, neighbour discovery, LLDP) are no IP traffic between networks, and stay in
`FrameParser`. An ICMP error is not exempt, because the router replaces its source.
