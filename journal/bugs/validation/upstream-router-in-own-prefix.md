# Members' packets for the upstream's end of a DPDK link were lost

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** The link was numbered from the member's own prefix. 0 of 50 packets of another member reached the upstream router. On trial, each circled until its hop limit ended.
- **Cause:** The router delivers the packet to the edge router, which sends it back onto the link. It then has a foreign source and an own destination, so it was delivered again, or dropped.
- **Fix:** A bare packet from the inside that may pass, and is for the link's subnet, crosses the link. That ends the loop and the loss on trial.
- **A limit:** Once the network is enforced, the router cannot tell the returning packet from one that an inside host has spoofed. It could send the tagged packet upstream at once, but
  it knows the upstream router's address in one IP version only, and a wrong guess loses packets for the edge router. The replies would be lost in any case, because that router is outside the gateway and
  gets no tag. `prefix exclude` for the link avoids both.
- **Test:** `test_member_reaches_an_upstream_router_with_an_own_address` in `tests/carrier/test_gateway_addresses.py`. Its enforced case excludes that router's addresses, and checks both directions.
