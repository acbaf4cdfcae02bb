# A restarted router accepted replays after all clocks stepped back

**Found by** an independent tester (a model) of the packet path.

**Symptom.** A router restarted, and all clocks then stepped back by about 8 s. It delivered 100 of 100 captured
datagrams again.

**Cause.** The restart timestamp is the start time converted with the present offset, so it stepped back too.

**Fix.** The router keeps the timestamp, and is unready until the clocks pass it, if that takes at most 10 s.

Waiting out a larger step would stop a router for as long as its clocks were ahead. In the repeated time, it therefore
challenges each stream, and accepts only the datagrams after the response. The file `clock` tells a new process how far
the time has run. Earlier releases answer no challenge, so this needs protocol version 4.

A process that starts with an empty or old disk gets that time from its servers, in `LeaseReply::repeated_time_end`. A border reports its
own record. A replica records the highest time that two replicas have reached, so one clock that was ahead causes no challenge. It has a
file `clock` too.

**Left open by version 4,** and closed by [the receiver's nonce](../../design/receiver-nonce.md). If every answering server has lost that file as well, nothing records the step. Compare that run with one in which all
nodes start for the first time at the repeated time, and a sender sends the captured datagram as a new one. The router has the same disk,
clocks, replies and datagram in both, and must deliver it only in the second. Only a challenge of every stream after every start separates them. It cannot end after some time, because the step
can have any size.

**An attempt.** A build that always challenges refused the replay in the open case. It also lost nothing in 11 process tests of cuts, blocked ports and
rolling restarts. We rejected it, because these costs would apply to every router at all times:

- It failed 7 of the 494 cases of the path simulation. Without any fault, it refused and resent the first packets of new streams. Other cases reordered
  packets, or exceeded their bounds on delay, paths and copies.
- If one of a member's routers shut down 1 s after the first packets, at a round trip of 200 ms, two routers delivered one of them in 24 of 30 schedules.
  That also happens in a repeated time today, where the promise on copies permits it.
- It dropped 80 of 80 packets of the tests' second implementation of the protocol, which answers no challenge.
- Every datagram takes the slower way through the decoder.

A new seed would also make the old datagrams invalid. Changing all seeds automatically after such a start is untried.

**Cost.** A router is unready for up to 10 s if all clocks step back to before its start. In a repeated time, a stream's first packet can
need a resend, and datagrams take the slower way through the decoder. The same holds for up to 20 minutes after the reboot of the router's host, or
of a server's if the router starts in that time.

**Test.** In `failures/test_host_clocks.py`, `test_restarted_router_refuses_a_replay_after_all_clocks_step_back` and
`test_captured_datagram_is_refused_when_its_time_repeats`, with an expected failure for the open case.
`StreamChallengeTest`, `RepeatedTimeTest`, `ClockFileTest`, `ReplicaClockHistoryTest`.
