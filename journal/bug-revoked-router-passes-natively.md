# A revoked router with `pass_until_enrolled` passed spoofed packets (partly open)

**Found by** an independent tester (a model) of the forwarding rules.

**Symptom.** A router's setting prevented `prefix enforce`, so it was revoked, as the manual advises. After the enforcement it
delivered 50 of 50 spoofed packets, also after a restart, and reported `ready`.

**Cause.** The setting ended only with a state that enforces the member. A revoked router gets no further state.

**Fix.** A revocation ends the setting too. The router stores it, until a registry gives it a lease again.

A router that is down during its revocation learns of it only from the registry. Until then its inputs are those of a router on trial,
which must pass traffic. The manual therefore says to remove the setting before such a router starts.

**Cost.** A member that is expelled during its trial loses its inbound traffic at once, like any expelled member.

**Test.** `federation/test_stale_states.py::test_revocation_ends_pass_until_enrolled`, with an expected failure for a router
that is down.
