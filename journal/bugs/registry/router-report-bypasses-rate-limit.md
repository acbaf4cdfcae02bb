# A router's reports bypassed the limit on changes

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** A client with a router's key alternated `passes_until_enrolled` in its reports, and made about 130
revisions per second.

**Cause.** The leader proposed every changed setting.

**Fix.** Clearing the setting takes a token of the participant: 32 at once, then one every 2 minutes. Setting it is
never delayed, because it must block `prefix enforce`. An excess report waits.

**Tests.** `test_router_reports_cause_a_limited_number_of_revisions` in `tests/failures/test_registry_procedures.py`.
