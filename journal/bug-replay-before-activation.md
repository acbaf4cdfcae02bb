# A replay was delivered before the activation

**Found by** an independent tester (a model) of the fixes to rules and clocks.

The duplicate filter forgot time slots after 9 s, and no challenge replaces them before version 4. It now keeps them for
20 minutes until then. A larger backward step still admits a withheld datagram once. Test: `test_replay_before_activation.py`.
