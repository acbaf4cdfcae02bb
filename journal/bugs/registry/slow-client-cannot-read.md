# A reply that took over 17 s was cut off

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** With 600,000 prefixes and a link of 8 Mbit/s, `member list` failed at any `--timeout`.

**Cause.** A client counted as idle once its reply was queued, and while its request was arriving.

**Fix.** A server keeps an idle connection if the number of bytes in transit on it has changed since the last check.

**Cost.** A client that stops within a message is closed after 30 s instead of 15 s.

**Tests.** `ClientTableTest`, and `tests/failures/test_slow_control_links.py` (long).
