# A registry lost its parent or child after three missed replacements

- **Found by:** An independent tester (a model) of the registry, as a lead.
- **Symptom:** All replicas of an alliance were replaced while the parent's or a child's registry was down. The two exchanged no
  grant or report afterwards.
- **Cause:** Successions travelled only between the two registries, which needs one replica that the other side still knows.
- **Fix:** A border has the states of both. If one lists none of the other's replicas, the border sends the successions to its
  leader, which verifies them as before.
- **Cost and limits:** It needs a running border. Otherwise `member update` or `alliance attach` with a new descriptor restores
  the link.
- **Test:** `test_registry_follows_three_replacements_that_it_has_missed` in `tests/commands/test_repair.py`.
