# A replica that restarts while another is down stops all changes

- **Found by:** A developer (a model), when designing the [restart gate](../../design/consensus.md#restart-gate-and-reads).
- **Symptom:** Two replicas run, but changes exit 3 until the third returns or the registry is recovered. Traffic continues.
- **Cause:** A restarted replica waits for both others, because its disk may be an old copy.
- **Why it must:** Let A and B save a change that C misses. A fails, and B restarts from a copy that predates the change. B and C then
  have exactly the disks and messages that they would have if the change had never been made. If they continue in that harmless
  case, they also continue in this one, and lose an acknowledged change. Witnesses do not help, because an addition is
  acknowledged before any router has it. The manual promises to keep the change, and describes the wait.
- **Narrowed:** The argument needs both failures to come close together. After 30 s, the [pair promise](../../design/pair-promise.md) applies.
- **Tests:** `test_group_waits_for_the_only_replica_that_has_a_change`, and the simulation's old and empty disks.
