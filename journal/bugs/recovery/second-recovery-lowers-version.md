# A recovery after a forced one lowered the incarnation or the revision

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** A second recovery that needed no `--force` got incarnation 2. The parent ignored its reports for good, so
  changes of stage stalled. With the first recovery's descriptor, the revision fell from 56 to 3, and quarantines did
  not end.
- **Cause:** Only a [forced recovery](registry-behind-its-routers.md) took the Unix time. The maximum of two
  versions compared the incarnation first.
- **Fix:** Every recovery takes the Unix time, and the incarnation and the revision each take their own maximum.
- **Cost:** None known.
- **Tests:** `test_recovery_with_witnesses_supersedes_a_forced_one` and
  `test_revision_does_not_decrease_with_the_descriptor_of_an_earlier_recovery` in
  `tests/commands/test_after_recovery.py`.
