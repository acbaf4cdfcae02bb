# A cancelled transfer refuses a leave (open)

- **Found by:** A developer (a model), with the address model. It was not tried with processes.
- **Symptom:** `member leave` exits 1 because of a transfer to the member that is already cancelled.
- **Cause:** From reading: `validate_departure_start` takes the member's own outgoing addresses inside the listed prefix
  for incoming ones.
- **Attempt:** None yet. Omitting the owned addresses from that check should fix it.
- **Test:** `AddressModelTest.CancelledTransferDoesNotRefuseALeave` expects the refusal.
