# `prefix add` exited 0 one revision before routers knew the owner

- **Found by:** A developer (a model), with a prototype of the gateway's kernel programs.
- **Symptom:** After `prefix add` of new address space had exited 0, routers still had the addresses without an owner. They dropped the member's packets.
- **Cause:** The command waited for the settlement of its own revision, and for the end of the quarantine. That end is a later revision, and
  nothing waited for it. The same held for a grant from the parent.
- **Fix:** When nothing else is left, the leader notes its current revision, and waits for the settlement of that one.
- **Rejected:** A transition after each quarantine would put the wait into the ledger. It needs a new version, and adds a revision to every
  removal and every step of a trial. Waiting for whichever revision is the newest could take for ever under constant changes.
- **Cost:** One more settlement, which is one round trip to the routers.
- **Test:** `CompletionTest.EveryRouterKnowsTheOwnerOfANewPrefix`.

The simulation then found a second form. `prefix add CHILD --trial` took a range on trial from a sibling, and completed with its quarantine. The child got the grant
only then. One of its members had an enforced prefix around the range, so the child enforced it after the command had exited 0. From version 5, a transition keeps
such addresses unsettled until the child has settled the grant. Its request arrives no later than that report, so no gap remains (`DelegationCompletionTest`).
