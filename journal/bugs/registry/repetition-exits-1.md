# The repetition of a saved change exited 1

**Found by.** An independent tester (a model) of the registry.

**Symptom.** After exit status 3, the prescribed repetition reported `refused` in two cases: an import that found no leader, and
the revocation of one's own key.

**Cause.** An import treated its first read like a listing. A denial counted as a refusal unless the same process had sent the request.

**Fix.** Both report `unknown`. For a denial, that applies if the user gave the idempotency key and the request can revoke its own
signer. The registry tells a revoked key nothing, so the message refers to another administrator.

**Cost.** `admin revoke` and `member leave` with an unknown key and `--idempotency-key` exit 3 instead of 1.

**Tests.** `test_import_without_a_leader_has_an_unknown_outcome` and `test_repeated_revocation_of_the_own_key_is_not_reported_as_refused`
in `tests/commands/test_repetitions.py`.
