# A leader whose clock was a day behind refused every change

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** With the leader's clock 25 h behind, `member remove` exited 1 and blamed the requester's clock.

**Cause.** The leader compared a request's signing time with its own clock alone.

**Fix.** Replicas send their time in each hello, and the leader uses the median of the three clocks. The audit log also
gets that time if both other replicas contradict the leader. Replicas of 0.3.0 send no time.

**Tests.** `test_leader_whose_clock_is_a_day_behind_saves_changes` in `tests/failures/test_registry_procedures.py`.
