# A transfer at protocol version 2 delivers to both owners (open)

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** With failovers during a transfer, both owners deliver some packets, until version 3 or later is activated.
- **Cause:** A state of version 2 has no switch time, so each border changes the owner when it receives the revision.
- **Why no later release can prevent it:** At version 2, any node may run 0.2.0 or go back to it. Let such a border fall silent with
  an unacknowledged packet. It may have sent the packet to the old owner, to the new one, or to neither, and no other border can
  tell which. The owners keep separate records of delivered packets. Each choice for the resent copy therefore duplicates or loses the
  packet in one of these cases. Only an agreed switch time avoids that. A border of 0.2.0 would ignore one, and a replica of 0.2.0 would not
  sign a state that has one. Once no node needs that release, `alliance activate` is the fix.
- **Rejected:** Refusing transfers at version 2 would take a working command from a federation for the whole of its upgrade.
- **Test:** `test_transfer_during_failovers_delivers_to_one_owner`, expected to fail.
