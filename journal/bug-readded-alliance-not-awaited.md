# A child that was added again took part with an outdated grant

- **Found by:** Two independent testers (models), testing the operator's tools and the federation under faults.
- **Symptom:** A parent removed a child, and added it again while the child's registry was down. Traffic flowed at once,
  and joins elsewhere exited 0, but the child's members delivered spoofed packets with the new sources.
- **Cause:** The parent waits only for children that have reported, and took any other child for one without a grant.
- **Fix:** From version 4, `Participant::admission_revision` marks a new child, and routers give it no addresses. The
  mark ends with a report that has no grant, or a settled grant of at least that revision. Waiting for every added child
  was rejected: the parent cannot tell an unreachable child from a detached one, which would block all new address
  space.
- **Cost:** A child that is added while its registry is down stays outside the federation, as after its removal, until
  the registry returns. An attachment takes one more revision.
- **The exit status:** Meanwhile the child's members validate by the old grant, as they did while it was removed. A child that is
  cut off completely cannot tell the two situations apart. `member add` had exited 0 nevertheless. The parent now
  remembers the replica keys of removed children, and the command waits for such a child's admission. A detached child has no grant
  and attaches only afterwards, so its borders report that. If none of them runs, the command exits 3 until the attachment.
- **Tests:** `test_addition_completes_once_no_spoofed_packet_is_delivered`; `test_child_with_an_outdated_grant_gets_no_traffic`;
  `AdmissionTest.ReaddedChildIsAttachedOnceItHasSettledANewGrant`.
