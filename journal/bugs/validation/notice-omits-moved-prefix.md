# A notice of missed enforcements omitted a prefix that had moved

- **Found by:** An independent tester (a model) of the fixes to validation. No release had the bug.
- **Symptom:** A region was removed, and one of its prefixes was enforced for a member elsewhere. The region was added
  again while its registry was down. Its member delivered 50 of 50 untagged packets from that prefix.
- **Cause:** The [notice](../addresses/readded-alliance-not-awaited.md) left out all addresses of the region's grant, which was
  the outdated one.
- **Fix:** It leaves out only those that the parent's state still gives to the region.
- **Cost:** None known.
- **Test:** `GrantNoticeTest.ListsAddressesThatHaveLeftTheAlliance`.
