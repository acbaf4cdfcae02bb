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

About 1.4 ms per revision still grew with the state: the flat list of chunk digests was hashed, copied and
compared.

## Lists as trees

A second level of digests alone would have left a list's flat array of chunk references, whose copy counts a
reference in each cold chunk. So the list itself became a tree. The leading zeros of an address's hash give the
height at which it ends a node: chunks keep their 256 elements on average, and a node has 16 parts. Each node
keeps its digest, which made the replicas' three caches of digests unnecessary.

A delta sends the new nodes in preorder. Comparing sets of digests is not enough to find them. If one of two
equal lists changes, its old root is still in the new state, so its parts would stay unknown and be sent again.
The sender therefore counts occurrences. Equal lists now also share their memory.

Milliseconds of CPU per change at 727,000 prefixes, one run each on a busy machine. The profiler was attached
to one border in the first three rows.

| Step | Member, in its region | Border, in its region | Regional border, new block | Top border, new block |
|---|---|---|---|---|
| Before | 3.5 | 4.5 | 6.6 | 6.4 |
| Trees | 1.7 | 2.0 | 3.8 | 5.3 |
| The first four fixed costs below | 1.3 | 1.6 | 2.9 | 4.0 |
| The same, without the profiler | 1.3 | 1.5 | 3.2 | 3.7 |

We had believed that a new block is three revisions at any border. At a top border it is four: each of its two
alliances starts and ends a quarantine. After the trees, nearly all of a revision was independent of the table.
These are shares of a top border's profile, before each was removed or reduced:

| Fixed cost | Share | Remedy |
|---|---|---|
| Two signatures: 0.35 ms | 27% | libsodium in place of OpenSSL: 0.16 ms |
| Waking the thread that writes the state | 5% | It is not woken during its pause. |
| A table's copy counts a reference in each page | 5% | One reference covers all pages but the newest. |
| A new Zstandard context | 2% | One per thread |
| Looking up SHA-256 in OpenSSL | 2% | Once |
| Rearming the poll timer after each message | 1% | Only when its deadline changes |

What remains is flat: 27% in the kernel, 16% for signatures and 13% in OpenSSL. A witness answers three
messages per revision. With all six remedies, on 8 cores that ran nothing else, the four columns are 1.2, 1.6,
2.5 and 2.6 ms. Among 3,000 members on 24 cores, a new block still costs the median top border 3.4 ms. Fewer
revisions or fewer messages per revision would be the next step; neither was tried.

## Memory

The 3,000 largest networks took 27.1 GiB, and 20.9 GiB with the last row of this table. It shows the
anonymous memory of a member router with their protected set.

| Allocator | MiB |
|---|---|
| Defaults | 6.6 |
| `malloc_trim` after a whole state is written | 6.0 |
| That, and one arena, whose lock workers would share | 4.8 |
| **That, and fixed thresholds of 1 MiB** | 5.0 |

`malloc_trim` alone gains little, probably because it does not shrink the arena of the thread that writes
the state. A border also kept 16 old states for deltas, and grew by 34%. With 4 it grows by 14%.

A member router of that lab starts with 5 to 6 MiB, so the 1 MiB that a revision works with shows as growth. The
worst of 3,000 grew by 24% in 1,000 changes of its region, and by 31% after 1,000 new blocks; the lab then had
21.7 GiB. It is no leak: at 727,000 prefixes, a second 1,000 changes added 0.04%. These are the worst of 50
members after 600 changes in their region:

| Step | Growth |
|---|---|
| Before | 21.4% |
| The writer keeps only the address lists of its last state, and a chunk is counted before it is decoded | 16.7% |
| **That, without glibc's fast bins** | 16.2% |
| That, without its thread cache, which only an environment variable disables | 12.7% |

The worst of 3,000 then grew by 18% in 500 changes of each kind. Thresholds of 256 KiB saved a member 0.3 MiB,
but the growth was the same, and their page faults were not measured.
