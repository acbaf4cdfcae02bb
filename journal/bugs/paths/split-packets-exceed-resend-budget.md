# Split packets exceeded the resend budget

**Found by.** Two independent testers (models), of recovery and of validation.

**Symptom.** At 15% random loss, 4% to 10% of the packets of 1,500 bytes were lost.

**Cause.** A split packet is lost with either fragment, but earned the budget of one datagram.

**Fix.** Each further fragment of a delivered packet counts as two transmissions. A packet is still resent whole, so one
of seven fragments used up its six resends at 15% loss, and over 1% of such packets were lost. From the second resend on, each
fragment is therefore repeated: once more for each doubling of the fragment count beyond two. The repetitions are identical
datagrams, so they need no new nonce, and the format is unchanged.

**Cost.** Resends can add three quarters to the traffic of packets with two fragments, and more for larger ones. Repetitions
stop while the peer's limiter is active.

**Tests.** `SplitPacketLossTest` and `JumboPacketTest`.
