# A parent's recovery lost a request that it had acknowledged

- **Found by:** A developer (a model), who reproduced a suspicion from reading the code.
- **Symptom:** `prefix relax` in a child exited 0, but the addresses stayed enforced. The parent had been recovered meanwhile.
- **Cause:** A child repeats a request until a grant acknowledges it. That grant could come from an unconfirmed revision, which a
  recovery may lose.
- **Fix:** A replica sends a child only confirmed states while the revision that applied its last request is unconfirmed. The first
  fix [sent none](../registry/request-stream-starves-grants.md).
- **Cost:** That child's grants wait for one confirmation, or for as long as the parent cannot confirm. A forced recovery that loses
  a confirmed revision can still lose the request.
- **Test:** `test_request_of_a_child_survives_the_loss_of_an_unconfirmed_revision`.
