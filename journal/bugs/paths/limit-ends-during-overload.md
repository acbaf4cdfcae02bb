# A light member loses packets in the middle of an overload (open)

- **Found by:** An independent tester (a model) of the fixes to paths.
- **Symptom:** A heavy member offered twice the capacity of a link. When that capacity fell to 70% within 9 s, a light member lost about 100 packets.
  Behind a queue of 1 ms, as a policer has, it lost about 1.5% for as long as the overload lasted. The simulation loses 98 to 135 packets in the first case, and up to 3 in the second.
- **Cause:** Not traced. Below 75% of the rate before the limit, the limiter probably takes the lower capacity for a native flood. It then ends the limit and measures again.
- **Not tried:** Following the capacity further down. A sender would then also yield more to a flood.
- **Tests:** The two disabled cases of `CongestionTest`, in `tests/failures/test_path_known_issues.py`.
