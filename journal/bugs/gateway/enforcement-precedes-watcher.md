# A command completes before a gateway guards its own address (open)

- **Found by:** An independent tester (a model) of the fixes to gateways.
- **Symptom:** `prefix add` enforced an address of a TUN gateway's loopback link. After exit 0, 1 to 9 of 50 spoofed packets arrived,
  at one per 10 ms. With a paused watcher, 50 of 50 arrived 20 s later.
- **Cause:** Inferred: the router acknowledges the state before the watcher has removed the address from `native`, and only the
  watcher applies a report's expiry.
- **Fix:** None has been tried. The router could wait for the watcher, and the elements of `native` could expire in the kernel.
- **Test:** `tests/tun/test_enforcement_before_watcher.py`, which is expected to fail.
