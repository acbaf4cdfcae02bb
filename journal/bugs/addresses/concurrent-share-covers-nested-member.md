# The second of two concurrent shares covered a nested member

- **Found by:** An independent tester (a model) of address administration suspected it, and a developer (a model)
  reproduced it.
- **Symptom:** The second sender's right included another member's prefix inside the shared one.
- **Cause:** The holder's region checked only prefixes that were new in its grant, and the first share still listed this
  one.
- **Fix:** The grant also has the revision of the last share, and the region checks again when that changes.
- **Cost:** It needs protocol version 4.
- **Test:** `ConcurrentShareTest`.
