# A global address in 169.254.0.0/16 was unreachable

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** The upstream router got no answer from such a loopback address.
- **Cause:** The [fix for scopes](gateway-address-scope.md) skipped that whole range.
- **Fix:** The gateway skips an address there only if its scope is not global.
- **Cost and limits:** None.
- **Test:** `tests/tun/test_link_local_loopback.py`.
