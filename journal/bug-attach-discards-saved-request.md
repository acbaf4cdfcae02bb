# An attachment discarded saved changes of stage

- **Found by:** An independent tester (a model), testing the operator's tools, by reading.
- **Symptom:** `prefix enforce` in a removed alliance was saved. After `lab attach`, its retry exited 0 without the
  effect.
- **Cause:** The parent acknowledged the request while the child had no prefixes. Likewise, a first grant erased the
  target stages of a former root.
- **Fix:** `lab attach` adds the child with its prefixes. A first grant waits until the alliance has reached its target
  stages.
- **Cost:** None.
- **Test:** `test_lab_attach_completes_a_request_of_the_removed_alliance`;
  `AdmissionTest.FirstGrantWaitsForAChangeOfStage`.
