# A share that crosses a change of owner lacks those addresses (open)

- **Found by:** A developer (a model), with concurrent procedures in the address model. It was not tried with processes.
- **Symptom:** A region gave a part of a prefix in a prepared transfer to another member, and the root then shared that
  part's covering prefix. The share completed without the part.
- **Cause:** From reading: the region asks to end the rights for addresses with a new holder, and the request arrives
  after the share. It does not name the rights that it means.
- **Attempt:** None in code. The parent cannot tell a right for the old holder's addresses from one for the new
  holder's, and ending both is the safe choice.
- **Test:** `AddressModelTest.ShareDuringAChangeOfOwnerIsCompleteOrEnded` expects the mismatch.
