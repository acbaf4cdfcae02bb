# `redirect` on a TUN gateway drops members' packets (open)

- **Found by:** A developer (a model), who traced [the lost replies of a local service](local-nat-replies-lack-tag.md).
- **Symptom:** With `udp dport 5053 redirect to :5353`, a non-member reaches the service, and a member's request never arrives. The gateway is ready.
- **Cause:** `redirect` takes its address from the input link. A tagged packet is first seen on `zm-inside`, which has none, so the kernel drops it.
- **Why it is open:** The device would need a copy of the upstream link's address. Release 0.2.0 had such copies, and FRR clears a session's next hop when any link loses one. With a
  dummy address instead, a socket that is bound to the link's address would get nothing. Making the gateway unready would withdraw a router for a rule that serves all non-members.
  `dnat` to the same address and port works.
- **Test:** `test_redirect_applies_to_the_packets_of_members` in `tests/tun/test_nat.py` is expected to fail.
