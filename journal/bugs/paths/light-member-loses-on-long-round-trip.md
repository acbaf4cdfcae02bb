# A light member lost packets in an overload of a long link

**Found by.** An independent tester (a model) of recovery.

**Symptom.** At a round trip of 200 ms, a light member lost 1.7% throughout an overload.

**Cause.** The limit overshot the capacity and fell only 5% per interval, so the link stayed congested for seconds. It was
worst if the round trip had risen just before the overload. The limiter's min_rtt was then too low, its window was always
full, and the limit rose to four times the capacity to compensate.

**Fix.** A limit takes back its last increase when a queue appears, and falls to the delivery rate at a loss of over 15%. A
delay that stays constant at half of the unlimited rate becomes part of the min_rtt, and the limit returns to its initial value.

**Cost.** None measured.

**Tests.** `LongLinkTest`. It failed on 16 of 16 seeds, and now on none of 30.
