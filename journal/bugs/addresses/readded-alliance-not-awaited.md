# A child that was added again took part with an outdated grant (partly open)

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
- **The exit status:** `member add` had exited 0 while the members still had the old grant. The parent now
  remembers the replica keys of removed children, and the command waits for such a child's admission. A detached child has no grant
  and attaches only afterwards, so its borders report that. If none of them runs, the command exits 3 until the attachment.
- **The spoofed packets:** The child's borders get the parent's state as soon as they are added. While the mark lasts, they send their
  routers the enforced addresses that the child's state lacks (`GrantNotice`), and borders further down pass that on. A member
  router drops bare packets from the addresses that most borders list. That starts when the borders reconnect, within about 3 s.
  Ending the members' leases instead was rejected, because one command in the parent would stop all of the child's traffic.
  An independent tester (a model) found that the first notice omitted a prefix that had moved out of the child meanwhile.
- **Its cost:** Most borders together can block untagged sources at their members. Beyond 512 ranges, the notice covers all addresses.
  A notice lasts only as long as its connection, so a router that starts in this state can have its lease slightly earlier.
- **No fix without borders:** Take two runs in which the child's registry works, and none of its nodes reaches the parent. In the
  first, nothing changes above, and a non-member sends a bare packet to a member. It must pass, because an alliance that is cut off keeps
  forwarding. In the second, the parent removes the child, the address is enforced, the child is added again, and an attacker sends the
  same packet. Every node of the child has the same inputs in both. Refusing the addition would deliver the same packet. A minority
  of borders that does reach the parent cannot be told from faulty ones.
- **Tests:** In `life_cycle/test_readded_alliance.py`, `test_child_with_an_outdated_grant_delivers_no_spoofed_packet`, with an expected
  failure for that case, `test_region_below_an_outdated_grant_delivers_no_spoofed_packet` and `test_child_with_an_outdated_grant_gets_no_traffic`.
  `AdmissionTest.ReaddedChildIsAttachedOnceItHasSettledANewGrant`, `GrantNoticeTest`, `MajorityNoticeTest`.
