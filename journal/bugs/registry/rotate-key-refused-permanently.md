# `router rotate-key` was refused on every repetition

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A recovery refused a waiting rotation as a possible replay. Every repetition got the same refusal.

**Cause.** The idempotency key is the new public key, and the registry repeats a recorded refusal.

**Fix.** If a resumed rotation is refused, the command generates another exchange key, and retires the refused one with
the old one. A new idempotency key for the same exchange key would have let a delayed copy take effect after a later
rotation.

**Tests.** `test_key_rotation_resumes_after_a_recorded_refusal` in `tests/failures/test_registry_procedures.py`.
