# Replicas of 0.3.0 and 0.4.0 signed different reports

- **Found by:** An independent tester (a model) of upgrades and mixed versions.
- **Symptom:** A region with one running replica of each release removed a member inside another's exclusion. New address space
  then waited in the whole federation.
- **Cause:** Under version 3, 0.4.0 corrected the exclusions and transfer restrictions in its reports. The parent needs two equal
  reports.
- **Fix:** A replica that has had a hello from one of 0.3.0 within 6 s computes both as that release does.
- **Cost and limits:** The two corrections apply only once no replica of 0.3.0 runs in the alliance. An attachment that waits for
  a conflict still has no agreed report until two upgraded replicas run. A replica of 0.3.0 reports only a grant that it has applied, which is
  what the attachment must not do, so the changelog has the remedy.
- **Test:** `ExclusionsAreReportedAsByAReplicaOfVersion3` and `RestrictionsAreReportedAsByAReplicaOfVersion3` in
  `tests/unit/ledger/migration_test.cpp`. The tester's case passes with
  the program of 0.3.0.
