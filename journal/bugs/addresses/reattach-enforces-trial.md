# `lab attach` enforced a network on trial

- **Found by:** An independent tester (a model), testing the address commands.
- **Symptom:** A member with `pass_until_enrolled` became enforced when its alliance was attached again, and lost its
  untagged traffic.
- **Cause:** The command registered every prefix without a trial.
- **Fix:** It registers prefixes with unenforced addresses on trial. The leader accepts that for a removed alliance's
  block in several stages, each of which stays.
- **Cost:** None.
- **Test:** `test_lab_attach_keeps_every_stage`.
