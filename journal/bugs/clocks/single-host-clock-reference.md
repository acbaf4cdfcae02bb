# The reference from a single host followed that host's steps

**Found by** a developer (a model), who examined why such a reference ended when no peer answered.

**Symptom.** A router started while it reached only one host, and both then stepped back by 30 s. It accepted expired
tags. With a correct clock, it lost its reference whenever its peers were silent.

**Cause.** Each poll derived the reference anew, from the host's present time and from the last known state of the peers.
That state can be 14 s old.

**Fix.** An accepted reference stays until a server contradicts it. Another time of the same host counts only after
20 s, and only if a peer still answers.

**Cost.** If all clocks are corrected while a router has never reached a second host, it drops tagged traffic for 20 s.

**Test.** `failures/test_host_clocks.py::test_step_of_the_only_reachable_host_admits_no_expired_tag`, `ClockReferenceTest`.
