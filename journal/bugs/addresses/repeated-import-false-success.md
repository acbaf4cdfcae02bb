# An import without a difference waited for the wrong addresses

- **Found by:** An independent tester (a model), testing the address commands.
- **Symptom:** A repeated `prefix import` exited 0 although the parent still excluded the prefix. An unchanged import
  exited 3 because another member waited for its router.
- **Cause:** The command waited for all unsettled addresses of the alliance, and not for addresses that a saved request
  has yet to protect.
- **Fix:** `prefix import` and `member apply` wait for both kinds, within the addresses of the file.
- **Cost:** None.
- **Test:** `test_repeated_import_waits_for_the_end_of_an_exclusion`;
  `test_unchanged_import_ignores_another_members_wait`.
