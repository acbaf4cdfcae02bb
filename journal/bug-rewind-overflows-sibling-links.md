# A rewind overflows the siblings' links (open)

**Found by.** An independent tester (a model) of recovery.

**Symptom.** Stopping one of three borders lost up to 0.18%, with round trips of 200 ms and links that were 90% used
afterwards.

**Cause.** The rewind displaces new packets, and its lost copies used up the resend budget. The loss also lowered a
border's weight, which later moved all flows at once.

**Tried.** Resends wait for the budget, rewound ones have a smaller reserve, late resends are spaced, and a router that
was full keeps its weight for 4 s. Three kills then lost 10 of 252,000 packets, where 0.3.0 lost 298. An earlier version
retained 1 s of traffic for every starved border, and lost up to 4.7% on a busy host. A few packets still use up their
six resends. Left to try: pace the first transmission of a rewind by acknowledgements, newest packets first.

**Cost.** Packets arrive up to 2.4 s late instead of being lost.

**Tests.** `RewindTest.CopiesDisplaceNoPacketFromNearlyFullLinks` passes at 80% use.
`tests/failures/test_path_known_issues.py` shows the loss at 90%.
