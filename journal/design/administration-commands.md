# Administration commands

## Retrying a command that computes a difference

An idempotency key makes a repeated request safe, but `member apply` and `prefix import` build their
request from a read. After a saved but unconfirmed attempt, the repeated command finds no difference
and would exit 0 while a removal is still unconfirmed.

Storing the request in a local file would tie the retry to one host. Instead, an empty difference
waits until the revision that it was computed from is confirmed and out of quarantine. The cost is
that it also waits for other administrators' earlier changes.

`router rotate-key` has the same problem with a new key per attempt. The identity directory is its
record of progress: two keys on disk mean an unfinished rotation, which the next run resumes.

## Truncated files

`192.0.0.0/24` cut by one byte is the valid prefix `192.0.0.0/2`, so truncation can add addresses as
well as withdraw them. A last row with too few fields and no line break is therefore refused. A cut
between rows is undetectable in CSV, so nothing is withdrawn without `--prune`.

The first reader skipped every line that starts with `#`. That silently drops rows whose first column
is free text such as a ticket number. Comments now exist only if the first column is a required one.

## Recovery

A backup and routers' files can all predate a confirmed removal, because routers write their state
lazily. Recovery therefore asks the witnesses, and repeats with the witnesses of any newer state. The
first version trusted every replica key of every older state, which keeps a replaced key valid for
ever; trust now follows the newest verified replica set.

## Time on a large alliance

The largest gap between a small alliance and one with 3,000 members and 420,737 prefixes was in
`prefix list`, which built a JSON object per row and converted it to a table. Medians of 5 runs:

| Version | Table | JSON |
|---|---|---|
| JSON initializer lists, `fmt` padding | 1,565 ms | 1,302 ms |
| Rows of strings, padding by `append`, objects built directly | 439 ms | 1,071 ms |

With enrolment, maintenance and repair added to the benchmark, `prefix list --json` still had the largest
ratio: 1,725 ms against 23 ms. A second pass, on a shared machine, again in medians of 5:

| Change | Command | Before | After |
|---|---|---|---|
| Rows are written as JSON text, without a tree | `prefix list --json` | 1,218 ms | 475 ms |
| Replicas are probed without addresses | `registry status` | 177 ms | 120 ms |
| The read omits addresses | `registry audit` | 99 ms | 45 ms |

A new block takes 1.5 to 2.4 s with the whole federation on 8 cores. That is about 4 ms for each of the
3,393 processes, which all must apply it. The profile is flat: 36% kernel, 14% libc, 13% libcrypto, and
no function of the project above 3%. It was left alone.

The first runs showed 11 to 15 s for a new block in a small lab. The cause was the benchmark's order: a
new block waits one lease after `router revoke` or a recovery. That wait now has its own rows.

One run on this alliance, at a load average above 200 on 20 CPUs, went through repeated
elections, and `member add` exited 3 after 30 s. The run at a load average of 150 completed.

## Declaring a connected witness switched off

Refusing `witness off` for a witness that is connected to the leader looked like a useful guard. It
was not built: a host that has lost power looks connected until its connection times out, which is when
the declaration is needed, and the dangerous case, a running witness that is cut off, looks absent.

## Tests that fail without their check

Each listed test failed in a build without its check. A build disabled several checks at once.

| Disabled check | Failing test |
|---|---|
| The given idempotency key is used | `test_retry_after_an_unknown_outcome_applies_the_change_once` |
| An empty difference waits | `test_retry_reports_no_success_until_witnesses_confirm[apply]` |
| `--prune` is required | `test_apply_withdraws_only_when_asked`, `test_import_withdraws_only_when_asked` |
| Truncated last row | `PrefixFileTest.ReportsFileLineAndCause` |
| The old key stays until no seed names it | `test_key_rotation_under_traffic_loses_nothing` |
| Owner of the identity directory | `test_key_rotation_writes_no_key_that_the_router_could_not_read` |
| Witnesses' states are used | `test_recovery_from_an_old_backup_readmits_no_removed_member` |
| More than half of the witnesses | `RecoveryTest.ReportsARiskUnlessMoreThanHalfOfTheWitnessesAnswer` |
| Trusted signer | `RecoveryTest.TrustFollowsReplicaReplacement` |
| The old registry has no leader | `test_recovery_refuses_unsafe_input` |
