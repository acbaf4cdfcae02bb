# A restarted router accepted replays after all clocks stepped back (partly open)

**Found by** an independent tester (a model) of the packet path.

**Symptom.** A router restarted, and all clocks then stepped back by about 8 s. It delivered 100 of 100 captured
datagrams again.

**Cause.** The restart timestamp is the start time converted with the present offset, so it stepped back too.

**Fix.** The router keeps the timestamp, and is unready until the clocks pass it, if that takes at most 10 s.

Larger steps remain open, and so does a step before the restart. Waiting would stop a router for as long as its clocks
were ahead, and a new process cannot know of an earlier step. Closing both needs a handshake for each stream, which has
not been tried.

**Cost.** A router is unready for up to 10 s if all clocks step back to before its start.

**Test.** `failures/test_host_clocks.py::test_restarted_router_refuses_a_replay_after_all_clocks_step_back`, with an
expected failure for a larger step.
