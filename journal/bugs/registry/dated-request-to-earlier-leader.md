# A leader of 0.3.0 refused every change of an upgraded command

- **Found by:** A developer (a model), while running a tester's case. No release had the bug.
- **Symptom:** The command exited 1 with "the request needs a later protocol version".
- **Cause:** Certificates in the reply to a probe ask the command for a dated request, which has a field of version 4. A leader of
  0.3.0 takes the probe for a read, whose reply always has certificates.
- **Fix:** The command dates no request if the reply has a state.
- **Cost and limits:** None.
- **Test:** `DatesNoRequestForALeaderThatTakesTheProbeForARead` in `tests/unit/registry/client_test.cpp`.
