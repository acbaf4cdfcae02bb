# An old public file brought a deleted exchange key back into use

- **Found by:** A developer (a model), who reproduced a suspicion from reading the code.
- **Symptom:** After `router rotate-key`, a member was removed, and added again with its first public file. Its router was ready, and
  used the old key, whose file was deleted and which may have been stolen.
- **Cause:** A router kept every private key that its process had ever loaded.
- **Fix:** It forgets a key once no seed uses it. It then reports the missing key at once, and `router rotate-key` registers a new one.
- **Limit:** The registry keeps no list of retired keys, so it registers what the administrator submits.
- **Cost:** None.
- **Test:** `test_router_does_not_return_to_the_deleted_key_of_an_old_public_file`.
