# A router stayed ready while the watcher replaced its devices

- **Found by:** Repeated runs of the suite on a busy machine.
- **Symptom:** After both devices were deleted, members' packets were lost for 2.1 s, and `/readyz` never failed.
- **Cause:** The repair makes about 25 requests that wait for the RTNL lock, which all namespaces share. The watcher answered meanwhile with the result of its previous check.
- **Fix:** It publishes a fault as soon as it finds a device missing or down, or has to attach a program to a listed link. Ending readiness
  after every slow check was rejected, because a busy but intact gateway would withdraw.
- **Test:** `test_router_is_not_ready_during_a_slow_repair` in `tests/carrier/test_host_tools.py`.
