# A confirmed removal was lost after failed writeback

- **Found by:** An independent tester (a model), testing faults of the host.
- **Symptom:** Writeback failed on all three replicas, and they restarted meanwhile. A later `member remove` exited 0, and a
  power loss brought the member back.
- **Cause:** After a failed sync, Linux keeps the unwritten pages cached and marks them clean. The new process read them as
  committed frames of SQLite's write-ahead log, and appended to them. SQLite discards every frame after a missing one.
- **Fix:** A replica checkpoints and empties that log before its first update. Other durable files are written whole under a
  new name, which is deleted if the sync fails.
- **Rejected:** Evicting the cached pages before opening the database. The replicas then exited with an I/O error for as long as
  the disk failed.
- **Cost:** One checkpoint per start.
- **Test:** `tests/failures/test_failed_writes.py`, with SIGTERM and with SIGKILL.
