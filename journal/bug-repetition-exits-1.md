# The repetition of a saved change exited 1

**Found by.** An independent tester (a model) of the registry.

**Symptom.** After exit status 3, the prescribed repetition reported `refused` in two cases: an import that found no leader, and
the revocation of one's own key.

**Cause.** An import treated its first read like a listing. A denial counted as a refusal unless the same process had sent the request.

**Fix.** Both report `unknown`. For a denial, that applies if the user gave the idempotency key and the request can revoke its own
signer. The registry tells a revoked key nothing, so the message refers to another administrator.

**Cost.** `admin revoke` and `member leave` with an unknown key and `--idempotency-key` exit 3 instead of 1.

**Tests.** `tests/commands/test_repetitions.py`.

## Further cases

An independent tester (a model) of the registry found three more.

| Symptom | Cause | Fix |
|---|---|---|
| Without a leader, `member update`, `alliance activate` and an unfinished `router rotate-key` exited 1. | Their first read counted as a listing. | Every command that can submit a change reports `unknown` then (`RegistrySession::run_update`). |
| A saved `member apply` exited 1 after somebody else's change. | It refused the new difference. | The read also returns whether the key's request is saved. If so, and a difference remains, the command exits 3 as `saved`. It cannot exit 0, because the file may have been edited. |
| An attachment that `alliance detach` had cancelled exited 0. | No parent counted as complete. | It exits 3. So does the repetition of one that had completed before the detachment. After a later attachment, it exits 0 again. |
