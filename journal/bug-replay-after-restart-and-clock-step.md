# A restarted router accepted replays after all clocks stepped back (partly open)

**Found by** an independent tester (a model) of the packet path.

**Symptom.** A router restarted, and all clocks then stepped back by about 8 s. It delivered 100 of 100 captured
datagrams again.

**Cause.** The restart timestamp is the start time converted with the present offset, so it stepped back too.

**Fix.** The router keeps the timestamp, and is unready until the clocks pass it, if that takes at most 10 s.

Waiting out a larger step would stop a router for as long as its clocks were ahead. In the repeated time, it therefore
challenges each stream, and accepts only the datagrams after the response. The file `clock` tells a new process how far
the time has run. Earlier releases answer no challenge, so this needs protocol version 4.

**Still open.** A process that starts after the step with an empty or old disk has no sign of it. Challenging every
stream at all times would close that. We did not do it, because a sender that follows version 2 of the datagram format
could then never deliver a packet.

**Cost.** A router is unready for up to 10 s if all clocks step back to before its start. In a repeated time, and for up
to 20 minutes after a reboot, a stream's first packet can need a resend.

**Test.** In `failures/test_host_clocks.py`, `test_restarted_router_refuses_a_replay_after_all_clocks_step_back` and
`test_captured_datagram_is_refused_when_its_time_repeats`, with an expected failure for an empty disk.
`StreamChallengeTest`, `ClockFileTest`.
