# A corrected clock blocked all delivery

**Found by** an independent tester (a model) of the validation core.

**Symptom.** A region's clocks were one hour ahead for 15 s. After the correction, a ready router dropped nearly every
packet as expired.

**Cause.** The duplicate filter refused every stamp up to its newest expired slot. Evicted streams had a similar
maximum.

**Fix.** The filter keeps intervals of forgotten slots. In those it refuses resent packets, and originals only if it has
delivered a resent packet there. An evicted stream blocks only its own identifier.

**Cost.** While the clocks repeated a time, resent packets were dropped. A [later fix](corrected-clock-after-resends.md)
limits that to 9 s.

**Test.** `failures/test_host_clocks.py::test_delivery_resumes_after_the_clocks_of_a_region_are_corrected`,
`DuplicateFilterTest`, `StreamEvictionTest`.
