# `lab unshare` exited 1 after it had saved a change

- **Found by:** An independent tester (a model) of address administration suspected it, and a developer (a model)
  reproduced it.
- **Symptom:** It reported that the sender owned the prefix, if the sender had the name of its region.
- **Cause:** It recognised the member by its name at every level.
- **Fix:** It checks only the lowest level.
- **Cost:** None.
- **Test:** `test_unshare_for_a_member_with_the_name_of_its_region`.
