# A router's work per change

## Problem

With 727,000 prefixes, a change of one prefix cost a regional border 88 ms, and 200 changes doubled its
memory. It rebuilt its lookup table for each revision. Labels were positions in the list of
participants, so a removal changed every later one.

## The table

A label now stands for a combination of sets, such as "protected, on trial, owned by participant 7". The
new rules needed that anyway, since senders overlap. Sets have stable keys, so only the addresses in which
two revisions differ are labelled again. The meaning of each label is derived anew for each table.

The two lowest levels of the B+ tree form immutable pages, which revisions share. A leaf holds its labels
in the cache line of its keys. The levels above are rebuilt, which takes time for each page, but needs no
rebalancing. We considered a page per IPv4 /8, and rejected it unbuilt: its size depends on how the prefixes
are distributed.

With 47,000 protected ranges, an update takes 28 µs, where the rebuild took 0.3 ms at a member and 2.2 ms
at a top border. The first build became slower, at 2.6 and 5.8 ms.

Nanoseconds per packet for both lookups, in batches of 32, including the reading of the addresses. The
three versions alternated 61 times in one process, on a busy AMD EPYC; these are medians for uniformly drawn
prefixes.

| Prefixes | Static tree of 0.1.0 | Pages, AVX2 | Pages, AVX-512 |
|---|---|---|---|
| 572 | 20.5 | 16.1 | 12.7 |
| 421,000 | 29.9 | 28.1 | 23.5 |
| 727,000 | 63.1 | 63.9 | 52.1 |
| 727,000, prefetching each page's node (another run) | 46.8 | 41.9 | 36.8 |

## Everything else

We expected the table to be nearly all of the cost. Afterwards it was 5%, and decoding the state was 67%:
each revision touched the cold memory of every chunk, and decoded every small chunk again.

Milliseconds of CPU per change at 727,000 prefixes, with `python3 -m bench.scale --updates`:

| Step | Member, in its region | Border, in its region | Border, new block |
|---|---|---|---|
| Shared pages | 7.3 | 8.8 | 13.4 |
| Unchanged lists are shared, and digests are matched in sequence | 3.8 | 4.9 | 7.7 |

These are medians of three alternating runs on an otherwise idle machine. On a busy one, encoding the
digests as one string then took a member from 3.5 to 2.8 ms, and the allocator settings below took it back
to between 3.1 and 3.3.

A revision costs about 1.1 ms even with 3,000 prefixes, for two signatures, TLS and wake-ups. A new block
is three revisions at a border, so that case cannot reach 3 ms by any work on the lists. About 1.4 ms per
revision still grows with the state: the flat list of chunk digests is hashed, copied and compared. A
second level of digests would remove most of it.

## Memory

The 3,000 largest networks took 27.1 GiB, and take 20.9 GiB with the last row of this table. It shows the
anonymous memory of a member router with their protected set.

| Allocator | MiB |
|---|---|
| Defaults | 6.6 |
| `malloc_trim` after a whole state is written | 6.0 |
| That, and one arena, whose lock workers would share | 4.8 |
| **That, and fixed thresholds of 1 MiB** | 5.0 |

`malloc_trim` alone gains little, probably because it does not shrink the arena of the thread that writes
the state. A border also kept 16 old states for deltas, and grew by 34%. With 4 it grows by 14%.
