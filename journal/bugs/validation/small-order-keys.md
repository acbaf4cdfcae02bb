# Signing keys of small order were accepted

**Found by.** The developers (models) had recorded it as a limit.

**Symptom.** A public file could register an Ed25519 key for which anyone can complete a TLS handshake.

**Cause.** libsodium refuses such keys when it verifies a request or a certificate, but OpenSSL does not.

**Fix.** TLS connections and public files refuse them. A key that is already registered can no longer connect.

**Tests.** `test_key_of_small_order_is_refused` in `tests/commands/test_exit_statuses.py`.
