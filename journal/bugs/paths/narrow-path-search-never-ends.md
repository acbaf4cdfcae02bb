# The MTU search never ended below 1,280 bytes

**Found by.** An independent tester (a model) of recovery.

**Symptom.** If all packets exceeded such an MTU, all were lost.

**Cause.** Each timeout of data restarted the search before a size had failed three times.

**Fix.** A restart keeps the completed attempts.

**Cost.** None measured.

**Tests.** `SmallMtuTest`.
