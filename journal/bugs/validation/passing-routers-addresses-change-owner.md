# Addresses behind a removed member's passing router were enforced for another owner

- **Found by:** An independent tester (a model) of the fixes to validation.
- **Symptom:** A member was removed while its router with `pass_until_enrolled` was cut off. Its prefixes were added
  under another name, or in another region. The old router passed 50 of 50 spoofed packets.
- **Cause:** The [record of that router](../gateway/revoked-router-passes-natively.md) had the member's name, and not its
  addresses.
- **Fix:** A removal records the addresses too. Any member gets them only on trial, and no child alliance gets them.
  When a parent asks before it takes addresses from a child, they count as a member's. That gives the child no veto,
  because `--disconnect-members` skips the question.
- **Limits:** Like `router forget`, these are the administrator's statement that the router no longer carries the
  addresses, which no registry can check: `--disconnect-members`, the removal of the router's whole alliance, a
  transfer, and `prefix remove` before the member's removal. Version 5 [closes all four](../../design/passing-routers.md).
- **Cost:** The state keeps up to 100,000 such address ranges.
- **Tests:** `test_addresses_behind_a_passing_router_are_not_enforced_after_a_removal` and
  `test_addresses_behind_a_passing_router_stay_in_its_alliance` in `tests/federation/test_stale_states.py`.

Another independent tester (a model) then showed two ways through exclusions, with 50 of 50 spoofed packets each. The record now includes the
member's excluded addresses, and `prefix include` is refused for recorded ones (`PassingRouterTest`).
