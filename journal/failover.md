# Border failover

## Problem

A failed border with a third of the traffic may cost 18 ms of it. The budget does not grow as the
rate falls: 50 senders that share 5,000 packets/s may lose 30 packets in a minute, fewer than one
each. A sender that learns of the failure from its own traffic has already lost more than that.

## Options

1. **Each sender asks for heartbeats** at a rate that follows its traffic. The first version did, with
   two heartbeats per packet. To meet the budget every sender needs the full rate: 25,000
   heartbeats per second from each border of a 50-member region.
2. **Siblings watch each other and report** (chosen). A busy border sends 1,000 heartbeats per
   second in all, whatever the number of senders. Option 1 remains for path failures, at one
   heartbeat per 256 packets.

Milliseconds of the border's traffic lost (median / worst), from `python3 -m bench.failover`, with
50 senders at 5,000 packets/s, on 11 cores of a busy shared machine. Option 1 is the present code
with reports removed and one heartbeat per packet.

| Option | Trials | SIGKILL | SIGSTOP | Prober CPU at 20,000 packets/s: border, member |
|---|---|---|---|---|
| 1 | 2 | 19.8 / 22.7 | 51.8 / 54.2 | 5.1%, 0.55% |
| 2 | 4 | 5.4 / 6.6 | 8.2 / 27.8 | 3.0%, 0.33% |

The figures need free cores. With about five runnable threads per core, medians ranged from 4 to
20 ms, and the 60 s loss test at 30,000 packets/s failed in 5 of 10 runs (227 to 1,000 packets lost,
where about 169 are allowed). In the four whose records were read, the sender itself ran in bursts.

## Failures and wrong guesses

- **A 100 µs scheduler slice for the prober** (1aea725, since removed) should have prevented false
  suspicions. With four busy loops on the lab's four cores, a border counted 0 and 0.2 failovers in
  10 s with it, and 0 twice without. At a load of 8 per core it counted 15 with and 17 without.
- **One report per sibling per 100 ms** was meant to prevent storms. One trial lost 99.9 ms, which
  fits a real failure just after a false suspicion. A new silence is now reported after 10 ms, and
  repeated at doubling intervals.
- **A report only moved the deadline**, so the failed router's last heartbeat cancelled it if the
  report arrived first. Kills that cost 2 to 3 round trips over long links led to this; they have not
  been measured again since the fix.
- **Polling from both ends every 2 s**, and waking for each lease renewal, cost an idle member's
  prober 2.9 ms in 10 s and a border's 19 ms. Now one end polls every 10 s. To keep a border quick
  to notice that it is cut off, one dead peer makes it poll all others on that side.
- **Sampling traffic every 100 ms and polling every 500 ms** woke the prober of a member that sends
  7 packets/s 17 times a second. With both at 1 s it wakes 4 times, and 0.3 times when idle.
- Extending deadlines after every stall would blind a router that is always late, so a stall
  extends a deadline once.

## Tests

Without the reports, three tests of `peer_monitor_test.cpp` fail. Without the extension after a
stall, `SchedulingDelaysCauseNoFailover` fails.
