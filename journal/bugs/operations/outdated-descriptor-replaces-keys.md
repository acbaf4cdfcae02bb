# An outdated descriptor restored the key of a replaced replica

- **Found by:** An independent tester (a model), testing the operator's tools, by reading.
- **Symptom:** `member update` or a repeated `alliance attach` with an old file made the registry trust a replaced
  replica again.
- **Cause:** Neither compared the descriptor's version with the known one.
- **Fix:** `member update` refuses other keys from a file that is older than the child's last report. From version 4,
  `alliance attach` keeps the newer descriptor.
- **Cost:** None.
- **Test:** `test_outdated_descriptor_of_a_child_is_refused`;
  `AdmissionTest.OlderDescriptorDoesNotReplaceThatOfTheParent`.
