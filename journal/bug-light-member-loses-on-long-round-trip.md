# A light member loses packets in an overload of a long link (open)

**Found by.** An independent tester (a model) of recovery.

**Symptom.** At a round trip of 200 ms, a light member lost 1.7% throughout an overload.

**Cause.** The limit overshoots the capacity and falls only 5% per interval, so the link stays congested for seconds. It
is worst if the round trip rose just before the overload, because the limiter's min_rtt is then too low.

**Tried.** A limit takes back its last increase when a queue appears, and resends wait for the budget. The light member
then lost 5 of 18,000 packets instead of 303. Left to try: bound the limit by the delivery rate while the link loses
packets, and limit bytes instead of packets.

**Cost.** None measured.

**Tests.** `tests/failures/test_path_known_issues.py` shows the remaining loss.
