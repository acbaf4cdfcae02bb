# Children's exclusions made their parent refuse every new prefix

- **Found by:** An independent tester (a model) of the registry and the operator's commands.
- **Symptom:** After four regions had excluded 65,536 IPv6 ranges each, the root refused a fifth prefix for exceeding 32 MiB.
- **Cause:** Each exclusion adds a range to four lists, and all of them counted towards the limit for new prefixes.
- **Fix:** The limit grows by what the children's exclusions take. The largest possible state is the same, because those exclusions could
  already arrive after the prefixes.
- **Cost:** It needs protocol version 4.
- **Test:** `ExclusionsOfChildrenLeaveSpaceForNewPrefixes` in `tests/unit/ledger/ownership_test.cpp`.
