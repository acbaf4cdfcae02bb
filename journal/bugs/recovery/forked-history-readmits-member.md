# A registry that had lost history and then passed its routers readmitted a member

- **Found by:** An independent tester (a model), testing the fixes of the recovery.
- **Symptom:** Two replicas lost their disks, and the third had missed a removal. They saved further changes before any router
  reached them. The routers then followed that history, and so did a recovery from the replicas' data.
- **Cause:** A router could not tell whether a newer state descends from its own. The first fix let only the replicas detect the
  fork, so every node that already had the other history still relayed it. The replicas' own witnesses always did.
- **Fix:** Each leader logs a random number before its first proposal. A state lists these branches with their first revisions, and
  a certificate names the last. A node ignores a state whose list contradicts its own revision, and the attestations of a witness
  server of another history. A replica that sees the fork stops its witness. A recovery refuses sources of different histories,
  unless a state file selects one.
- **Rejected:** A digest of each recent revision would miss a fork after a few hundred changes. Raft's terms recur after the loss.
- **Cost:** One log entry per election, and up to 128 branches of 11 to 15 bytes in a state. A router whose witnesses have the other
  history has no lease until the recovery. The rule needs protocol version 4, and a router that has missed fewer than 128 branches.
- **Tests:** `tests/commands/test_forked_history.py`, `AncestryTest`, `RecoveryTest.StateFileSelectsOneOfTwoHistories`.
