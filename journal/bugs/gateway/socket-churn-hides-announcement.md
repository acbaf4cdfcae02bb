# Closing other sockets hid a node's announcement

- **Found by:** An independent tester (a model) of the gateways suspected it, and a developer (a model) reproduced it in the listing, but not as packet loss. No release had announcements.
- **Symptom:** While a process closed and bound abstract Unix sockets in a tight loop, 4 of 4,584 reads of `/proc/net/unix` lacked an announcement. With a pause of 1 ms in that loop, none of 5,265 did.
  A gateway without a lease would close [that node's port](hosted-node-cut-off.md) until its next check.
- **Cause:** The kernel resumes the listing at an offset in a hash bucket, so the removal of an earlier socket skips one.
- **Fix:** An announcement is a datagram socket. The watcher drops a name that it has seen only if connecting to it fails too.
- **Cost and limits:** The first sight of a name can still be one check late.
- **Test:** `ClosingOtherSocketsHidesNoAnnouncement` in `tests/unit/platform/node_endpoints_test.cpp`.
