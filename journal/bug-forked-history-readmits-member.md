# A registry that had lost history and then passed its routers readmitted a member (partly open)

- **Found by:** An independent tester (a model), testing the fixes of the recovery.
- **Symptom:** Two replicas lost their disks, and the third had missed a removal. They saved further changes before any router
  reached them. The routers then followed that history, and so did a recovery from the replicas' data.
- **Cause:** The loss was detected only from a certificate that was newer than the ledger.
- **Fix:** A valid certificate with another digest for a certified version also proves the loss. The replica then sends no
  state. A recovery refuses a backup that a certified state contradicts.
- **Open:** A node that has received the other history before the detection still relays it, because a router cannot tell
  whether a newer state descends from its own. The witness services of the replicas always do so in an alliance without borders.
  A fix needs evidence of descent in each certificate.
- **Test:** `tests/commands/test_forked_history.py`, whose case without borders is expected to fail.
