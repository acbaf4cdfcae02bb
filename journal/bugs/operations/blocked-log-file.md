# A blocked write to a log file ended a router's lease

- **Found by:** Two independent testers (models), of the operator's tools and of host faults.
- **Symptom:** A log file on a file system that was frozen for 30 s cost 15 s of traffic.
- **Cause:** `poll` always calls a regular file writable, so the control thread blocked in `write`.
- **Fix:** A thread writes log files from a buffer of 256 KiB. The caller waits up to 20 ms for it, so that a crash
  loses no line while the disk works.
- **Cost and limits:** One more thread in a process that logs to a file.
- **Test:** `tests/operations/test_stalled_log.py`.
