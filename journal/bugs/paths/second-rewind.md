# A second border failure lost rewound packets

**Found by.** The developers (models) had recorded it. An independent tester (a model) of packet histories reproduced
it.

**Symptom.** Two borders that lost power 100 ms apart lost up to 14 packets, and no counter showed it.

**Cause.** A packet was rewound only once.

**Fix.** Only its age limits its rewinds. One that is too old counts as `unacknowledged`.

**Cost.** A flapping path causes more copies.

**Tests.** `SecondRewindTest`.
