# A border's fast restart cancelled the rewind

- **Found by:** An independent tester (a model) of validation and forwarding.
- **Symptom:** A border that had been stalling was killed and restarted 0.3 s later, while packets that it had acknowledged still
  needed a resend. 7 to 26 packets were lost, and no counter showed them. A restart after 2.5 s lost none.
- **Cause:** Senders defer the rewind for a late peer until 1 s of silence. The new process answered before that. Its
  `retention_time` released the packets that only the old process had acknowledged, just before its unreadiness started the rewind.
- **Fix:** The acknowledgement that makes a peer unready releases no packet that is younger than the timestamp tolerance.
- **Cost:** Such a rewind also resends the packets that this one acknowledgement would have released.
- **Test:** `tests/failures/test_fast_restart.py`.
