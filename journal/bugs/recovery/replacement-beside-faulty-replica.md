# A replacement was accepted beside a replica that could not sign

- **Found by:** An independent tester (a model) of the registry.
- **Symptom:** Another replica had a full disk or had just hung, or it was dead and the request changed only an
  endpoint. `replica replace` was saved, and a later removal exited 3.
- **Cause:** The [first check](replacement-with-replica-down.md) accepted any signature of the last 4 s, which a
  replica with a full disk repeats with each hello. It examined only new keys.
- **Fix:** Each other replica must store a log entry from after the request's arrival, and must have signed the current
  state. That also applies to a new endpoint.
- **Cost:** A replacement takes one more log entry.
- **Test:** `test_replacement_is_refused_beside_a_faulty_replica` in `tests/failures/test_replacement_guard.py`.
