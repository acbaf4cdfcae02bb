# A longer path was taken for a queue

- **Found by:** A developer (a model), who traced [a loss after a rise of traffic](load-step-loses-packets.md).
- **Symptom:** Up to 4 s after the round trips had risen by 200 ms or more, a tenfold rise of traffic lost 20 to 550 packets as `overload`, on
  links with spare capacity. A border with an outdated min_rtt also shed 97% of its flows.
- **Cause:** The min_rtt needed 4 s or more to follow the rise, and until then the difference counted as a queue. Before a limit starts,
  a sender drops packets if the unacknowledged ones would take 650 ms at the recent rate. That rate was still a tenth of the new one, and the
  supposed queue confirmed the estimate.
- **Fix:** A delay of over 100 ms that stays constant for five intervals of 100 ms, without a timeout or a drop, is distance, and the min_rtt takes it at
  once. Only a delay that is not constant, or that comes with a timeout, confirms a queue.
- **Cost:** A standing queue that loses nothing counts as distance after 0.5 s instead of 4 s, until a sample is lower. With random loss, or jitter above
  10 ms, the min_rtt rises as slowly as before.
- **Test:** `LoadStepTest`. Its cases at 210 and 300 ms failed in all of 36 runs before the two fixes, and in none after them.
