# A replay was delivered before the activation

**Found by** an independent tester (a model) of the fixes to rules and clocks. No release had the bug.

**Symptom.** At version 3, an attacker withheld a datagram, whose resent copy was delivered. After all clocks had stepped
back, the original was delivered too.

**Cause.** The duplicate filter [forgot time slots](../clocks/corrected-clock-after-resends.md) after 9 s, and no challenge replaces them
before version 4. A first fix kept them for 20 minutes, which left larger steps open.

**Fix.** Until the activation, `SlotHistory` forgets no slot. Those older than 20 minutes are merged into at most 256 intervals.

**Cost.** Before the activation, a step of over 20 minutes can drop first transmissions in a merged interval, for as long as
that time repeats. Release 0.3.0 dropped all packets in a repeated time.

**Test.** `upgrade/test_replay_before_activation.py`. Larger steps need too much real time, so
`DuplicateFilterTest.RefusesCopiesInARepeatedTimeWithoutChallenges` and `SlotHistoryTest` cover them.
