# A revoked router with `pass_until_enrolled` passed spoofed packets

**Found by** an independent tester (a model) of the forwarding rules.

**Symptom.** A router's setting prevented `prefix enforce`, so it was revoked, as the manual advises. After the enforcement it
delivered 50 of 50 spoofed packets, also after a restart, and reported `ready`.

**Cause.** The setting ended only with a state that enforces the member. A revoked router gets no further state.

**Fix.** A revocation ends the setting too. The router stores it, until a registry gives it a lease again.

A router that is down or cut off cannot tell a revocation from a trial, in which it must pass traffic. So the registry has to wait. From
version 4, the state keeps it as a `PassingRouter`, also after its member's removal. That blocks the enforcement like the setting of a
registered router, until the router acknowledges its revocation. For a router that never returns, `router forget` is the administrator's
statement that it carries no traffic. The registry cannot check that, as it cannot know of a router that was never registered. A revoked
router that later loses its disk is such a router. `prefix add --force` had skipped the check of the setting for new address space, and no longer does.

That record had two gaps: [after a recovery](../recovery/recover-hides-revocation.md), and when the
[addresses got another owner](../validation/passing-routers-addresses-change-owner.md).

**Cost.** A member that is expelled during its trial loses its inbound traffic at once, like any expelled member. Enforcing a member
whose router has died with the setting takes one more command. The state keeps the last 1,024 such routers, with at most 100,000 address ranges.

**Test.** In `federation/test_stale_states.py`, `test_revocation_ends_pass_until_enrolled`,
`test_enforcement_waits_for_a_router_that_missed_its_revocation` and `test_forgotten_router_does_not_prevent_the_enforcement`.
`PassingRouterTest`.
