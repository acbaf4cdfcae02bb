# A border became unready while its overloaded member was answering

**Found by.** A developer (a model), from occasional failures of `test_overload_costs_no_lease_and_ends_with_the_load`
under ThreadSanitizer.

**Symptom.** While a region's only member was flooded, a border reported "no peer on the lower side answers" for 0.2 to 0.4 s.

**Cause.** A worker declared a peer unreachable when one particular poll had gone unanswered for 1 s. In a trace of
overloaded routers, passes of a worker took up to 1.7 s, and polls waited up to 1.5 s. In 99% of the verdicts, the same worker had
heard from the peer within 0.5 s. Answers to earlier polls did not count, and neither did those to another worker.

**Fix.** Every acknowledgement to any worker restarts the second. A peer that still sends gets 3 s, the longest round trip that tags
allow, if either end is starved. A silent peer gets 1 s as before. Because one hung worker no longer makes a peer unreachable,
each acknowledgement now publishes the peer's own report that it is not ready.

**Cost.** A one-way cut between starved routers shows in readiness 2 s later. Failover does not depend on it.

**Tests.** `ReadinessTest.BorderStaysReadyWhileItsOnlyMemberAnswersEachPollLate` and
`ReadinessTest.BorderStaysReadyWhileItsStarvedMemberSendsButAnswersNothingForASecond`.
