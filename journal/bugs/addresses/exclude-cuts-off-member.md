# A parent's exclusion cut off a member

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** `prefix exclude` for a child alliance exited 0. A member below lost its traffic and its protection.
- **Cause:** Only additions and withdrawals asked the registries below.
- **Fix:** An exclusion asks them too.
- **Cost and limits:** Excluding a member's addresses from above needs `--disconnect-members`.
- **Test:** `test_parent_excludes_the_addresses_of_a_member_only_if_forced` in `tests/life_cycle/test_other_members.py`.
