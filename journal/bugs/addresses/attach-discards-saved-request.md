# An attachment could discard saved changes of stage

- **Found by:** An independent tester (a model), testing the operator's tools, by reading.
- **Symptom:** None was seen on real processes. A saved `prefix enforce` would complete without its effect.
- **Cause:** `lab attach` added a removed child before its prefixes, and the parent acknowledged a request that arrived
  in between without applying it. Likewise, a first grant erased the target stages of a former root.
- **Fix:** `lab attach` adds the child with its prefixes. A first grant waits until the alliance has reached its target
  stages.
- **Cost:** None.
- **Test:** `AdmissionTest.FirstGrantWaitsForAChangeOfStage`.
  `test_lab_attach_completes_a_request_of_the_removed_alliance` covers the procedure, but does not force the race.
