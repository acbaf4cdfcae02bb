# A replica could not start on a disk that refuses new files

- **Found by:** An independent tester (a model), testing faults of the host.
- **Symptom:** After a rolling restart without free inodes, no replica ran, and an alliance without borders lost its leases.
- **Cause:** SQLite deletes its write-ahead log on a clean close, and must create it for the next read.
- **Fix:** Both connections set `SQLITE_FCNTL_PERSIST_WAL`.
- **Test:** `test_rolling_restart_without_free_inodes_loses_no_packet`.
