# Split packets exceeded the resend budget

**Found by.** Two independent testers (models), of recovery and of validation.

**Symptom.** At 15% random loss, 4% to 10% of the packets of 1,500 bytes were lost.

**Cause.** A split packet is lost with either fragment, but earned the budget of one datagram.

**Fix.** Each further fragment of a delivered packet counts as two transmissions. A packet is still resent whole, so one
of seven fragments can use up its six resends at 15% loss. That remains open, and needs acknowledgements of single
fragments.

**Cost.** Resends can add three quarters to the traffic of packets with two fragments, and more for larger ones.

**Tests.** `SplitPacketLossTest`. `tests/failures/test_path_known_issues.py` shows the loss of 9,000-byte packets.
