# A share of another alliance's prefix covered a nested member

- **Found by:** A developer (a model), with concurrent procedures in the address model.
- **Symptom:** A region had no right for a provider's prefix, or had just lost it. Sharing that prefix exited 0, and let
  the sender spoof a customer inside it.
- **Cause:** The region took the prefix for an aggregate of its own members.
- **Fix:** A prefix with protected addresses outside the delegation is no aggregate, so the share is refused.
- **Cost:** It needs protocol version 4.
- **Test:** `HolderTest.ShareOfAnotherAlliancesPrefixIsRefusedWithoutARight`.
