# An extra CSV column was refused as a duplicate

- **Found by:** An independent tester (a model), testing the operator's tools.
- **Symptom:** A file with the columns `member` and `Member #` was refused.
- **Cause:** Column names were compared without punctuation.
- **Fix:** A name with punctuation counts only if the header has none without.
- **Cost:** None.
- **Test:** `test_column_with_punctuation_is_not_a_duplicate`.
