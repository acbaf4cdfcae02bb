# Versions and rolling upgrades

## Problem

The upgrade to 0.2.0 needed one maintenance window for the whole federation, and had no way back. Reading that release
showed why a later one could not run beside it:

- A replica skipped a log entry that it could not decode, so it would lose a newer change.
- Seven comparisons with the current rule version meant "release 0.1.0".
- Certificates, reports and attestations were verified on a re-encoding, which dropped unknown fields.
- The audit chain hashed English descriptions.
- An unknown control message closed its connection.

## Decisions

The alternatives were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How does a structure gain a field? | A `Since` marker, after which trailing defaults are not encoded. The same marker lets the decoder read as an earlier version does. | An optional type for each new field changes every use of it. A second structure per version is a second implementation. |
| What does a replica do with an entry that it cannot decode? | It decodes as of the active version, so every release skips the same entries. It halts only at a signed activation of a version that it lacks, which precedes every newer entry. | Halting at any such entry lets one faulty leader stop all three replicas for good. |
| When may a parent activate? | After each attached child has activated. | If the child's replicas merely supported the version, they would store new grants while they may still go back. |
| How does a signature cover unknown fields? | The structure keeps them, up to 1 KiB, and encodes them again. | Sending the signed bytes beside the structure is simpler, but 0.2.0 fixes the format. |
| Does an offline router prevent an activation? | Yes, unless its last known release is new enough or the administrator adds `--force`. | Ignoring it would lock out a router that is only restarting, or that has its lease from the witnesses. |
| How is 0.2.0 kept out afterwards? It checks no version. | Servers refuse its `Watch`, replicas leave it in the restart gate, and the snapshot's format byte becomes the active version. | A new format byte in messages would also have cut off the administrators' programs. |
| Do `Quarantine` and `Transition` become one list? | No. | Release 0.2.0 signs them as two lists, so one list would need a converter in both directions. |

Descriptions in audit entries of version 2 stay hashed, because replicas replay old logs from different snapshots. A unit
test fixes their wording. The remaining code for 0.1.0 all serves its stored data: logs, snapshots, state files, backups
and lab manifests.

## What the simulation found

Schedules with an invented next release found two faults in the leader's record of releases. Each prevented an activation
for as long as that leader lasted.

| Failing schedules | Cause | Fix |
|---|---|---|
| 1 of 100 | A router stopped for good with the earlier release, and `--force` skipped only unknown releases. | It skips every offline router. |
| 5 of 200 | The `Watch` of a stopped process arrived after that of its successor. | Each lease request records the release again. |

## Measurement

`tests/upgrade/test_rolling_upgrade.py` ran a 2x1x4 lab of 0.2.0 for 330 s, with 500 ms of skew, on a shared machine. It
restarted nodes 46 times, and the slowest router was ready after 3.0 s. None of 1,769,434 genuine packets was lost or duplicated,
not counting those of a member whose own router was restarting. None of 1,812,064 spoofed packets was delivered. All 1,016
changes completed.

## The rules for formats in 0.5.0

Replicas decode the log as of the active version, so all releases derive the same ledger, even from a faulty leader's
entries. A replica halts at the activation of a version that it lacks. A signature covers the bytes as sent, because
certificates, reports and attestations keep their `UnknownFields`. From version 3, the audit chain has the signed request
and no description of it. A child activates before its parent, because it stores the parent's grants.
