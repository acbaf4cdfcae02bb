# Unwritable output aborted a command or made it exit 1

**Found by.** An independent tester (a model) of faults in the host's environment.

**Symptom.** With standard error on a full device or a closed pipe, `member remove` saved the change and aborted. With
line-buffered standard output on a full device, it exited 1.

**Cause.** `fmt::print` throws when a write fails, also inside the handler that prints errors. Any unknown exception
meant exit 1.

**Fix.** A failed write to standard error is ignored. After a failed write to standard output, a command exits 3.

**Tests.** `test_unwritable_output_does_not_report_a_saved_change_as_refused` in `tests/commands/test_exit_statuses.py`.
