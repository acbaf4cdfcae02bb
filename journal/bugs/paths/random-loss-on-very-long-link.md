# Random loss on a very long link loses packets (open)

**Found by.** An independent tester (a model) of paths and congestion.

**Symptom.** With a round trip of 600 ms and 10% loss, a rate limit started on an unlimited link, and dropped up to 7%. Another 0.013% expired.
At 400 ms, nothing was lost.

**Cause.** Each resend takes 740 ms, so the fourth outlasts the stamp's 3 s. The simulation shows that part, with 114 of 135,000 packets. It
started no limit in that run, so the other part is untraced.

**Tests.** `tests/failures/test_path_known_issues.py`.
