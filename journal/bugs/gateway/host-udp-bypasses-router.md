# Other programs of the router's user sent UDP without a tag

- **Found by:** Two independent testers (models), of the gateways and of host faults.
- **Symptom:** With root as the router's user, 0 of 100 datagrams from the gateway's protected address reached another
  member.
- **Cause:** nftables recognized the router's datagrams only by their user and their ephemeral port.
- **Fix:** A datagram must also go to a peer's port, and start like a tag header.
- **Cost and limits:** A peer with a new port number reloads the tables.
- **Test:** `test_udp_of_the_routers_user_gets_a_tag` in `tests/tun/test_host_conditions.py`.
