# Revoking one's own key exited 1

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** `admin revoke` of the own key always exited 1, and was saved.

**Cause.** The reply waited for the certificate, but the leader closed the connection with a denial as soon as it had
applied the change.

**Fix.** The connection of a revoked key stays open until its request has ended. A denial after the request was sent
exits 3.

**Tests.** `test_administrator_revokes_its_own_key` in `tests/commands/test_exit_statuses.py`.
