# A transfer at protocol version 2 delivers to both owners (open)

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** With failovers during a transfer, both owners deliver some packets, until version 3 or later is activated.
- **Cause:** A state of version 2 has no switch time, so each border changes the owner when it receives the revision.
- **Not tried yet:** Refusing transfers at version 2, which would take a documented command from operators who may still go
  back. A switch time in the state would fork the replicas of 0.2.0.
- **Test:** `test_transfer_during_failovers_delivers_to_one_owner`, expected to fail.
