# An unknown key's large request got a reset instead of a denial

- **Found by:** The simulation. No release had the bug.
- **Symptom:** A removed child, or a command of an earlier release, did not learn that its key is unknown.
- **Cause:** A leader [confirms its term](deposed-leader-refuses-saved-change.md) before it denies a key. The
  connection is not admitted during that read, so a message over 4 KiB reset it.
- **Fix:** The replica discards such a client's input.
- **Cost:** None known.
- **Test:** `test_unknown_key_is_denied_even_after_a_large_request` in `tests/commands/test_exit_statuses.py`.
