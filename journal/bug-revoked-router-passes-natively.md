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

Another independent tester (a model) found that a recovery from an older backup never told such a router of its revocation. Replicas now
also take its key from the state.

That tester also removed the member, and added its prefixes under another name, or in another region. The old router passed
50 of 50 spoofed packets, because the record had the member's name and not its addresses. A removal now records the addresses too. Any
member gets them only on trial, and no child alliance gets them. When a parent asks before it takes addresses from a child, they count as a
member's. That gives the child no veto, because `--disconnect-members` skips the question.

**Limits.** Like `router forget`, these are the administrator's statement that the router no longer carries the addresses, which no registry can check:
`--disconnect-members`, the removal of the router's whole alliance, a transfer, and `prefix remove` before the member's removal.

**Cost.** A member that is expelled during its trial loses its inbound traffic at once, like any expelled member. Enforcing a member
whose router has died with the setting takes one more command. The state keeps the last 1,024 such routers, with at most 100,000 address ranges.

**Test.** In `federation/test_stale_states.py`, `test_revocation_ends_pass_until_enrolled`,
`test_enforcement_waits_for_a_router_that_missed_its_revocation` and `test_forgotten_router_does_not_prevent_the_enforcement`.
`test_router_learns_of_its_revocation_after_a_recovery`, `PassingRouterTest`,
`test_addresses_behind_a_passing_router_are_not_enforced_after_a_removal` and
`test_addresses_behind_a_passing_router_stay_in_its_alliance`.
