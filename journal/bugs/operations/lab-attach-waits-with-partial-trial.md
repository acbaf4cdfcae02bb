# `lab attach` never completed for a partly enforced prefix

- **Found by:** A developer (a model).
- **Symptom:** The command exited 3 on every repetition, if the federation did not protect the prefix yet.
- **Cause:** It announced the whole prefix, and the attachment then waited because it would have ended an enforcement.
- **Fix:** The command enforces what the detached alliance enforces, and starts its trials again after the attachment.
- **Cost:** None.
- **Test:** `test_lab_attach_keeps_the_stages_of_a_partial_trial`.
