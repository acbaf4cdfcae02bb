# An import excluded a shared range

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** The ROA of a further sender made a default import cut off both senders, and unprotect the range.
- **Cause:** The import ignored rights to send.
- **Fix:** It excludes no address with a further sender, and prints a note.
- **Cost and limits:** A non-member inside a shared range needs `prefix exclude`.
- **Test:** `test_import_excludes_no_shared_range` in `tests/life_cycle/test_other_members.py`.
