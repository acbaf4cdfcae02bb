# Local NAT on a gateway lost routing sessions and ICMP errors

- **Found by:** An independent tester (a model) of [the fix](local-nat-replies-lack-tag.md) that leads such connections through the router. No release had the first two bugs.
- **Symptom:** A BGP speaker behind `dnat` of port 179 got no session. Behind `ct state invalid drop`, a translated service got no Packet Too Big, and its TCP hung. On trial its replies had no tag, so
  `prefix enforce` lost up to 125 ms of them. `dnat` to 127.0.0.1 failed if only the upstream link had `route_localnet`.
- **Cause:** The exemption of routing protocols tested the translated port. An error was copied into the router with its quote already translated, and matched no connection when it returned. Only enforced
  addresses counted as public ones. A request returns on `zm-inside`, which lacked the sysctl.
- **Fix:** The original port counts too. An error for a translated connection bypasses the router, and gets the dummy source instead of its own. The host's validated addresses count at every stage.
  The device follows the sysctl of the upstream links.
- **Cost and limits:** Such a service never sees who has sent an error. Replies from a public address that the host does not have itself still get their tag only a few tenths of a second after its enforcement,
  if NAT leads it to an address that bypasses the router.
- **Test:** The four tests after `test_destination_nat_to_a_local_port_serves_all_genuine_clients` in `tests/tun/test_nat.py`.
