# The audit log outside the snapshot

## Problem

The ledger held the last 100,000 audit entries, which were also the table of idempotency keys. Every
128 log entries a replica wrote all of them again, and every request searched them linearly. After
111,000 changes a registry made 64 to 77 changes per second instead of 214 to 287, and wrote 1,356 KiB
for each instead of 51 to 71. A member could also push entries out, and signed requests would have made
each entry as large as its request.

## Options

| Option | Assessment |
|---|---|
| Keep the ring, and compact less often as the snapshot grows | Amortizes the writes, but entries are still lost, and one large signed request fills a snapshot. The compaction rule was kept for large states. |
| Audit records on disk, a bounded table of keys in the snapshot | By calculation 4 MB of snapshot for 100,000 keys. A member could still push out an administrator's key, and a late retry would apply a change twice. |
| An append-only file beside the database | Needs a second sync, its own recovery after a crash, and its own index. |
| A table in the replica's database, indexed by key | **Built.** One transaction covers snapshot and records, and a key is valid for ever. |

Only the last was built. Records are written with the next snapshot, because until then the log
reproduces them. A follower receives missing records in pages before it may install a snapshot. Fetching
them afterwards would let it vote sooner, but a replica that leads without the whole table could not
recognize a repeated request, and three replacements in a row could lose records.

## Result

One client, medians of five samples that alternate between the old registry and a new one:

| Age | Changes per second, new and old | KiB written per change, new and old | Disk |
|---|---|---|---|
| 111,200 | 296, 292 | 44, 53 | 60 MiB |
| 1,000,000 | 211, 201 | 44, 53 | 535 MiB |

The machine itself slowed between the two rows, which is why the benchmark alternates. The extra 9 KiB
match one random index page per change, written to the write-ahead log and to the database.

## Pitfalls

- The first idea for the migration was to start the chain when a replica loads an old snapshot. Replicas
  have snapshots of different ages, and a full ring has then dropped different entries, so their chains
  would differ. Old log entries are therefore replayed with the old limit, and the chain starts at the
  first entry of the new format, which is the same point for all.
- A replica can hold records ahead of its state machine after an unfinished transfer. A lookup must
  ignore them, or the replica takes a request for its own repetition.
- A read on the writer's connection would wait for a slow sync. A second connection needs SQLite's shared
  index, which is normally a file that a full disk refuses. The `unix-excl` VFS keeps it in memory.
- At first only readers verified the chain. [Followers must verify it too](../bugs/registry/unverified-audit-pages.md).

## Upgrade

Release 0.1.0 filled a registry with 101,000 changes and then wrote 1,053 KiB per change. After the upgrade
it had the same 100,000 entries and wrote about 50 KiB per change. A wiped replica was ready again in 4 s.
