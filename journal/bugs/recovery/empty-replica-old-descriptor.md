# An empty replica stayed gated after both of its peers were replaced

- **Found by:** An independent tester (a model) of the registry, as a lead.
- **Symptom:** A replica lost its data, and its descriptor predated the replacement of both other replicas. It never became ready.
- **Cause:** It knew neither key, so it denied both peers before it had read their certificates.
- **Fix:** A replica whose connection gets no answer starts the next one with its successions. A replica without data follows
  those that its descriptor certifies, from any key. Another independent tester (a model) showed the same with an old disk, so
  this now applies to every replica inside the restart gate.
- **Cost and limits:** Such a replica denies an unknown key after its first other message, instead of at once.
- **Test:** `test_replica_with_an_old_descriptor_follows_two_replacements` in `tests/commands/test_repair.py`.
